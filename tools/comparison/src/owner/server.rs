//! The owner process: accepts the load generator's connections.

use std::net::SocketAddr;
use std::rc::Rc;

use anyhow::Result;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::task::{LocalSet, spawn_local};

use super::entities::Entities;
use super::frame::{Request, RequestFrame, split_stream};
use crate::peers::{Etcd, Nats, Peer, Store};

#[derive(clap::Args)]
pub struct Arguments {
    pub peer: Peer,
    pub listen_address: SocketAddr,
    pub store_address: SocketAddr,
    pub group_index: usize,
    /// The size of each entity.
    pub state_bytes: usize,
    /// After this time, a request to the store is repeated.
    pub attempt_timeout_ms: u64,
}

pub async fn run_owner(arguments: Arguments) -> Result<()> {
    match arguments.peer {
        Peer::Etcd => LocalSet::new().run_until(accept_connections::<Etcd>(arguments)).await,
        Peer::Nats => LocalSet::new().run_until(accept_connections::<Nats>(arguments)).await,
    }
}

async fn accept_connections<S: Store>(arguments: Arguments) -> Result<()> {
    let entities = Rc::new(Entities::<S>::connect(&arguments).await?);
    let listener = TcpListener::bind(arguments.listen_address).await?;
    loop {
        let (mut reader, replies) = split_stream(listener.accept().await?.0)?;
        let entities = entities.clone();
        spawn_local(async move {
            let mut frame = RequestFrame::default();
            while reader.read_exact(&mut frame).await.is_ok()
                && let Some(request) = Request::decode(&frame)
            {
                entities.enqueue_request(request, replies.clone());
            }
        });
    }
}
