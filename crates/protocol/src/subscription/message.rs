//! What the two ends of a link exchange.

use bytes::Bytes;
use cellswarm_types::{
    CellId, CellName, CellPattern, Event, EventStream, Priority, SubscriptionId, SwarmTime, Version,
};
use serde::{Deserialize, Serialize};

/// Neither request counters nor their complements reach these keys.
pub(super) const INTEREST_TRANSFER_KEY: u64 = 1 << 62;
pub(super) const NOTICE_TRANSFER_KEY: u64 = INTEREST_TRANSFER_KEY + 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriptionMessage {
    /// From the subscribing node. The items are [`InterestChange`]s.
    Interests(Frame),
    /// From the publishing node. The items are [`Notice`]s.
    Notices(Frame),
    /// The publishing node has no state for this link.
    Reset(LinkId),
}

impl SubscriptionMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Interests(frame) | Self::Notices(frame) if !frame.items.is_empty() => {
                Priority::Live
            }
            _ => Priority::Control,
        }
    }

    pub(crate) fn get_transfer_key(&self) -> u64 {
        match self {
            Self::Interests(_) => INTEREST_TRANSFER_KEY,
            Self::Notices(_) | Self::Reset(_) => NOTICE_TRANSFER_KEY,
        }
    }
}

/// Each end draws a nonce when it creates its state, so neither accepts a frame of an earlier link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId {
    pub(super) subscriber_nonce: u64,
    /// `None` until the publishing node has answered.
    pub(super) publisher_nonce: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub(super) link: LinkId,
    /// The number of the receiver's items that the sender has received.
    pub(super) received_count: u64,
    pub(super) first_index: u64,
    pub(super) items: Vec<Bytes>,
    pub(super) needs_answer: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum InterestChange {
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
}

impl Segment {
    pub fn get_end_version(&self) -> Version {
        self.events.last().map_or(self.base_version, |event| event.token.version)
    }
}
