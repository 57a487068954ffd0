//! The etcd server's flags, and the four gRPC calls that the comparison needs.
//!
//! The message types declare only the fields in use, with the tags of etcd's `rpc.proto`.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use h2::client::SendRequest;
use prost::Message;
use tokio::net::TcpStream;

use super::layout::{Group, Member};
use super::store::{Entry, Store};

/// A compression flag and a 32-bit length.
const GRPC_PREFIX_BYTES: usize = 5;
const WINDOW_BYTES: u32 = 16 << 20;

pub fn build_arguments(group: &Group, member: &Member, data_directory: &Path) -> Vec<String> {
    let format_member = |member: &Member| format!("{}=http://{}", member.name, member.peer_address);
    let members: Vec<_> = group.members.iter().map(format_member).collect();
    vec![
        format!("--name={}", member.name),
        format!("--data-dir={}", data_directory.display()),
        format!("--listen-client-urls=http://{}", member.client_address),
        format!("--advertise-client-urls=http://{}", member.client_address),
        format!("--listen-peer-urls=http://{}", member.peer_address),
        format!("--initial-advertise-peer-urls=http://{}", member.peer_address),
        format!("--initial-cluster={}", members.join(",")),
        "--log-level=error".to_owned(),
    ]
}

/// Makes the first member the leader. Fails until that has happened, so the caller retries.
pub async fn prepare_group(group: &Group) -> Result<()> {
    let mut first_member_id = None;
    for member in &group.members {
        let store = Etcd::connect(member.client_address, group.index).await?;
        let StatusResponse { header, leader } = store.call_method("Maintenance/Status", ()).await?;
        let target_id = *first_member_id.get_or_insert(header.member_id);
        if leader == target_id {
            return Ok(());
        } else if leader == header.member_id {
            let request = MoveLeaderRequest { target_id };
            return store.call_method("Maintenance/MoveLeader", request).await;
        }
    }
    anyhow::bail!("etcd group {} has no leader", group.index)
}

pub struct Etcd(SendRequest<Bytes>);

impl Etcd {
    async fn call_method<R: Message + Default>(
        &self,
        method: &str,
        request: impl Message,
    ) -> Result<R> {
        let mut frame = vec![0];
        frame.put_u32(request.encoded_len() as u32);
        request.encode(&mut frame)?;
        let head = hyper::Request::post(format!("http://etcd/etcdserverpb.{method}"))
            .header("content-type", "application/grpc")
            .body(())?;
        let (response, mut stream) = self.0.clone().ready().await?.send_request(head, false)?;
        stream.send_data(frame.into(), true)?;
        let (head, mut body) = response.await?.into_parts();
        let mut frame = Vec::new();
        while let Some(chunk) = body.data().await.transpose()? {
            body.flow_control().release_capacity(chunk.len())?;
            frame.extend_from_slice(&chunk);
        }
        ensure!(!frame.is_empty(), "{method} failed: {:?}", head.headers.get("grpc-message"));
        Ok(R::decode(frame.get(GRPC_PREFIX_BYTES..).context("truncated gRPC frame")?)?)
    }
}

impl Store for Etcd {
    async fn connect(address: SocketAddr, _group_index: usize) -> Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        let (sender, connection) =
            builder.initial_connection_window_size(WINDOW_BYTES).handshake(stream).await?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }

    async fn read_key(&self, key: &str) -> Result<Entry> {
        let request = RangeRequest { key: key.into() };
        let response: RangeResponse = self.call_method("KV/Range", request).await?;
        let KeyValue { mod_revision, value } = response.key_value.unwrap_or_default();
        Ok(Entry { revision: mod_revision, value })
    }

    async fn swap_value(&self, key: &str, revision: u64, value: &[u8]) -> Result<Option<u64>> {
        let request = TxnRequest {
            compare: Compare { target: COMPARE_MOD_REVISION, key: key.into(), revision },
            success: RequestOp { put: PutRequest { key: key.into(), value: value.into() } },
        };
        let TxnResponse { header, succeeded } = self.call_method("KV/Txn", request).await?;
        Ok(succeeded.then_some(header.revision))
    }
}

const COMPARE_MOD_REVISION: i32 = 2;

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(uint64, tag = "3")]
    revision: u64,
}

#[derive(Message)]
struct StatusResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct MoveLeaderRequest {
    #[prost(uint64, tag = "1")]
    target_id: u64,
}

#[derive(Message)]
struct RangeRequest {
    #[prost(string, tag = "1")]
    key: String,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, tag = "2")]
    key_value: Option<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(uint64, tag = "3")]
    mod_revision: u64,
    #[prost(bytes, tag = "5")]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnRequest {
    #[prost(message, required, tag = "1")]
    compare: Compare,
    #[prost(message, required, tag = "2")]
    success: RequestOp,
}

#[derive(Message)]
struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(uint64, required, tag = "6")]
    revision: u64,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, required, tag = "2")]
    put: PutRequest,
}

#[derive(Message)]
struct PutRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes, tag = "2")]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
    #[prost(bool, tag = "2")]
    succeeded: bool,
}
