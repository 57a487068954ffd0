//! The owners of all groups as a [`Target`] of the load generator.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_load::{Failure, Target};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::{OnceCell, oneshot};
use tokio::time::timeout;

use super::frame::{
    FrameSender, Operation, Reply, ReplyFrame, Request, RequestFrame, split_stream,
};

/// The default of the cellswarm client.
const TIMEOUT: Duration = Duration::from_secs(5);

type PendingReply = oneshot::Receiver<u64>;

struct Connection {
    frames: FrameSender<RequestFrame>,
    requests: Arc<Mutex<PendingRequests>>,
}

#[derive(Default)]
struct PendingRequests {
    /// The reply channel and start time of each request, indexed by tag.
    entries: Slab<(oneshot::Sender<u64>, Instant)>,
    last_latency: Duration,
}

impl Connection {
    async fn open(address: SocketAddr) -> io::Result<Self> {
        let (mut reader, frames) = split_stream(TcpStream::connect(address).await?)?;
        let connection = Self { frames, requests: Arc::default() };
        let requests = connection.requests.clone();
        tokio::spawn(async move {
            let mut frame = ReplyFrame::default();
            while reader.read_exact(&mut frame).await.is_ok() {
                let Reply { tag, counter } = Reply::decode(&frame);
                let mut requests = requests.lock();
                let (sender, start_time) = requests.entries.remove(tag as usize);
                requests.last_latency = start_time.elapsed();
                let _ = sender.send(counter);
            }
        });
        Ok(connection)
    }
}

pub struct OwnerTarget {
    owners: Vec<(SocketAddr, OnceCell<Connection>)>,
}

impl OwnerTarget {
    pub fn new(addresses: impl Iterator<Item = SocketAddr>) -> Self {
        Self { owners: addresses.map(|address| (address, OnceCell::new())).collect() }
    }

    async fn send_request(
        &self,
        operation: Operation,
        cell_number: u64,
    ) -> Result<PendingReply, Failure> {
        let (address, connection) = &self.owners[cell_number as usize % self.owners.len()];
        let connection = connection.get_or_try_init(|| Connection::open(*address)).await;
        let connection = connection.map_err(create_failure)?;
        let (sender, receiver) = oneshot::channel();
        let mut requests = connection.requests.lock();
        let tag = requests.entries.insert((sender, Instant::now())) as u32;
        let request =
            Request { tag, operation, entity_number: cell_number as u32, edit: rand::random() };
        connection
            .frames
            .send((request.encode(), requests.last_latency))
            .map_err(create_failure)?;
        Ok(receiver)
    }
}

async fn receive_reply(reply: &mut PendingReply) -> Result<u64, Failure> {
    timeout(TIMEOUT, reply).await.map_err(create_failure)?.map_err(create_failure)
}

fn create_failure(error: impl ToString) -> Failure {
    let message = error.to_string();
    Failure { code: "unavailable", message, is_transient: true, is_outcome_unknown: true }
}

impl Target for OwnerTarget {
    /// An owner does not deduplicate, so a write is transmitted once; a resend waits for that reply.
    type Write = (u64, Option<PendingReply>);

    async fn create_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        receive_reply(&mut self.send_request(Operation::Create, cell_number).await?).await
    }

    async fn read_counter(&self, cell_number: u64) -> Result<u64, Failure> {
        receive_reply(&mut self.send_request(Operation::Read, cell_number).await?).await
    }

    async fn prepare_write(&self, cell_number: u64, _: usize) -> Result<Self::Write, Failure> {
        Ok((cell_number, None))
    }

    async fn send_write(&self, write: &mut Self::Write) -> Result<Option<u64>, Failure> {
        let reply = match write {
            (_, Some(reply)) => reply,
            (cell_number, reply) => {
                reply.insert(self.send_request(Operation::Write, *cell_number).await?)
            }
        };
        receive_reply(reply).await.map(Some)
    }
}
