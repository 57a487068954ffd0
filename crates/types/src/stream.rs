//! A stream is a sequence of requests to one cell that must take effect in order. Each request
//! names its predecessor, so that many can be in flight.

use crate::{CellId, Operation, Request, SenderId, SenderKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StreamId {
    /// The publishes of an MQTT client.
    Publishes(SenderId),
    /// The sends of a source cell.
    Sends(CellId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamPosition {
    pub stream: StreamId,
    pub sequence: u64,
    /// A lower sequence that must have its outcome first.
    pub predecessor: Option<u64>,
}

impl Request {
    /// Returns `None` for a request that belongs to no stream.
    pub fn get_stream_position(&self) -> Option<StreamPosition> {
        if let Operation::Send(send) = &self.operation {
            let stream = StreamId::Sends(send.source.id());
            return Some(StreamPosition {
                stream,
                sequence: send.sequence,
                predecessor: send.predecessor,
            });
        }
        let id = self.message_id?;
        let SenderKind::Connection { predecessor, .. } = id.kind else { return None };
        Some(StreamPosition {
            stream: StreamId::Publishes(id.sender),
            sequence: id.sequence,
            predecessor,
        })
    }
}
