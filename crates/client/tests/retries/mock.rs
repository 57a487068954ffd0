//! Mock nodes that speak the binary protocol and answer calls from one shared script.

use std::collections::VecDeque;
use std::sync::Arc;

use cellswarm_api::frame::{RequestCodec, ResponseCodec};
use cellswarm_client::ClientConfig;
use cellswarm_types::{CellResult, MessageId, ReplicaId, Response};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// The answer to every read of a version.
pub const INITIAL_VERSION: u64 = 40;

#[derive(Clone)]
pub enum Step {
    Respond(CellResult),
    Ignore,
    /// Ignores the call, and from then on every new connection.
    LosePower,
    CloseConnection,
}

#[derive(Clone, Copy, Debug)]
pub struct ReceivedCall {
    pub node_index: usize,
    pub id: MessageId,
}

struct Script {
    /// The last step repeats.
    steps: VecDeque<Step>,
    calls: Vec<ReceivedCall>,
}

impl Script {
    fn has_lost_power(&self, node_index: usize) -> bool {
        matches!(self.steps[0], Step::LosePower)
            && self.calls.iter().any(|call| call.node_index == node_index)
    }

    fn handle_call(&mut self, call: ReceivedCall) -> Step {
        self.calls.push(call);
        if self.steps.len() > 1 { self.steps.pop_front().unwrap() } else { self.steps[0].clone() }
    }
}

pub struct MockSwarm {
    pub config: ClientConfig,
    script: Arc<Mutex<Script>>,
}

impl MockSwarm {
    pub async fn start(node_count: usize, steps: impl Into<VecDeque<Step>>) -> Self {
        let script = Arc::new(Mutex::new(Script { steps: steps.into(), calls: Vec::new() }));
        let mut urls = Vec::new();
        for node_index in 0..node_count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let script = script.clone();
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(serve_connection(stream, node_index, script.clone()));
                }
            });
        }
        Self {
            config: ClientConfig { use_direct_routing: false, ..ClientConfig::new(urls, "token") },
            script,
        }
    }

    pub fn list_calls(&self) -> Vec<ReceivedCall> {
        self.script.lock().calls.clone()
    }
}

pub fn respond_with_version(version: u64) -> Step {
    Step::Respond(Ok(Response {
        reset_count: 0,
        version,
        host: ReplicaId(1),
        is_duplicate: false,
        body: "{}".into(),
    }))
}

async fn serve_connection(
    mut stream: TcpStream,
    node_index: usize,
    script: Arc<Mutex<Script>>,
) -> std::io::Result<()> {
    let mut input = Vec::new();
    while !input.ends_with(b"\r\n\r\n") {
        input.push(stream.read_u8().await?);
    }
    input.clear();
    if script.lock().has_lost_power(node_index) {
        return std::future::pending().await;
    }
    stream.write_all(b"HTTP/1.1 101 Switching Protocols\r\n\r\n").await?;
    let (mut request_codec, mut response_codec) =
        (RequestCodec::default(), ResponseCodec::default());
    while stream.read_buf(&mut input).await? > 0 {
        let (mut remainder, mut output) = (&input[..], Vec::new());
        while let Some(frame) = request_codec.decode_frame(&mut remainder).unwrap() {
            let step = match frame.message_id {
                Some(id) => script.lock().handle_call(ReceivedCall { node_index, id }),
                None => respond_with_version(INITIAL_VERSION),
            };
            match step {
                Step::Respond(result) => {
                    response_codec.encode_frame(frame.tag, &result, &mut output)
                }
                Step::Ignore | Step::LosePower => {}
                Step::CloseConnection => return Ok(()),
            }
        }
        input = remainder.to_vec();
        stream.write_all(&output).await?;
    }
    Ok(())
}
