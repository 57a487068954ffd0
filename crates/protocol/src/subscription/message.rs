//! What the two ends of a link exchange.

use bytes::Bytes;
use cellswarm_types::{
    CellId, CellName, CellPattern, EndedValue, Event, EventStream, Priority, ReplicaId,
    SubscriptionId, SwarmTime, Version,
};
use serde::{Deserialize, Serialize};

/// Neither request counters nor their complements reach this key.
pub(super) const TRANSFER_KEY: u64 = 1 << 62;
pub(super) const RELAYED_TRANSFER_KEY: u64 = TRANSFER_KEY + 1;

/// A node's boot count, and a number that rises each time it discards its end of the link.
pub(super) type Session = (u64, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriptionMessage {
    Frame(Frame),
    /// A frame whose direct path is broken. Any receiver other than `to` forwards it to `to`.
    Relayed {
        from: ReplicaId,
        to: ReplicaId,
        frame: Frame,
    },
}

impl SubscriptionMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        let (Self::Frame(frame) | Self::Relayed { frame, .. }) = self;
        if frame.items.is_empty() { Priority::Control } else { Priority::Live }
    }

    pub(crate) fn get_transfer_key(&self) -> u64 {
        match self {
            Self::Frame(_) => TRANSFER_KEY,
            Self::Relayed { .. } => RELAYED_TRANSFER_KEY,
        }
    }
}

/// The items are encoded [`Notice`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub(super) sender: Session,
    pub(super) receiver: Option<Session>,
    /// The number of the receiver's items that the sender has received.
    pub(super) received_count: u64,
    pub(super) first_index: u64,
    pub(super) items: Vec<Bytes>,
    pub(super) needs_answer: bool,
    /// True if a frame of the receiver has arrived without a relay since the sender's previous frame.
    pub(super) has_direct_frame: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum InterestChange {
    /// A host answers with an empty segment. If `expects_host`, any other node answers `Released`.
    AddCell {
        cell: CellId,
        stream: EventStream,
        expects_host: bool,
    },
    RemoveCell {
        cell: CellId,
        stream: EventStream,
    },
    /// The answer is `Listing`, an empty segment for each matching hosted cell, and `Listed`.
    AddPattern {
        id: SubscriptionId,
        pattern: CellPattern,
        /// The listing also names the cells that were deleted since. `None` for a new pattern.
        resume_time: Option<SwarmTime>,
        stream: EventStream,
        /// The subscribing node's time. The receiver adopts it, so no later event precedes the start.
        swarm_time: SwarmTime,
    },
    RemovePattern {
        id: SubscriptionId,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Notice {
    Interest(InterestChange),
    Segment(Segment),
    /// The sender does not host the cell.
    Released(CellId),
    /// The sender is a replica of the cell, whose host or majority is down.
    Unhosted(CellName),
    /// The notices up to `Listed` concern only this pattern.
    Listing(SubscriptionId),
    Listed,
}

/// Consecutive committed events of one stream. It is a fact about the cell's history, so it is
/// true even if its sender has been deposed. A segment holds all events of a version or none.
#[derive(Serialize, Deserialize)]
pub(crate) struct Segment {
    pub cell: CellName,
    pub stream: EventStream,
    /// No earlier event has a higher version.
    pub base_version: Version,
    pub events: Vec<Event>,
    pub deletion: Option<Box<Deletion>>,
}

/// A deletion of a cell that has ended values. They have no fallback, so no event reports that.
#[derive(Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub version: Version,
    pub ended_values: Vec<EndedValue>,
}

impl Segment {
    pub fn get_end_version(&self) -> Version {
        let deletion_version = self.deletion.as_ref().map(|deletion| deletion.version);
        let event_version = self.events.last().map(|event| event.token.version);
        deletion_version.max(event_version).unwrap_or(self.base_version)
    }
}
