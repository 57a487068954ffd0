//! One event on one topic of a client, and the causes for which it may not arrive.

use std::borrow::Cow;

use cellswarm_types::{Event, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Qos {
    AtMostOnce,
    AtLeastOnce,
    ExactlyOnce,
}

/// The result is stored.
pub fn hash_topic(topic: &str) -> u64 {
    xxh3_64(topic.as_bytes())
}

#[derive(Clone, Debug)]
pub struct Message {
    pub topic: String,
    /// Its payload and fallback are those for the client.
    pub event: Event,
    pub qos: Qos,
    pub expiry_time: Option<Timestamp>,
    /// True if a value gets the RETAIN flag.
    pub has_retain_flag: bool,
    /// True if its fallback gets the RETAIN flag, although that is no replay.
    pub retains_as_published: bool,
    /// True if an earlier connection may have sent it.
    pub is_duplicate: bool,
    /// True if it tells the client that earlier events are lost.
    pub follows_gap: bool,
}

impl Message {
    pub fn is_command(&self) -> bool {
        !self.event.is_retained
    }

    pub(crate) fn create_fallback(&self) -> Option<Self> {
        Some(Self {
            event: self.event.create_fallback()?,
            topic: self.topic.clone(),
            expiry_time: None,
            follows_gap: false,
            ..*self
        })
    }

    pub(crate) fn count_heap_bytes(&self) -> usize {
        self.topic.len() + self.event.estimate_memory_bytes() - size_of::<Event>()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DropCause {
    /// The label in reports and metrics.
    pub name: &'static str,
    pub message: Cow<'static, str>,
}

const GAP_NAME: &str = "event_gap";

impl DropCause {
    pub(crate) const EXPIRED: Self = Self::new("expired", "the event expired before delivery");
    pub(crate) const SUPERSEDED: Self =
        Self::new("superseded", "a newer event of the topic has cancelled the command");
    pub(crate) const UNCONFIRMED: Self =
        Self::new("unconfirmed", "the command may have arrived, so it is not sent again");
    pub(crate) const DROPPED: Self =
        Self::new(GAP_NAME, "the cell no longer stores events that the client has missed");
    pub(crate) const UNVERIFIABLE: Self =
        Self::new(GAP_NAME, "the cell no longer knows whether it cancelled the command");
    pub(crate) const UNROUTED: Self =
        Self::new(GAP_NAME, "the route of the command was removed while the command waited");
    pub(crate) const STALLED: Self = Self::new(
        GAP_NAME,
        "the command was stalled, and is cancelled so that it cannot follow a later value of its cell",
    );
    pub(crate) const UNSELECTED: Self = Self::new(
        GAP_NAME,
        "a later event has passed the command while the session's filters or routes were unconfirmed",
    );
    pub(crate) const REPORT_LOST: Self =
        Self::new(GAP_NAME, "a node that has since stopped reported a lost command; see its log");

    pub const fn new(name: &'static str, message: &'static str) -> Self {
        Self { name, message: Cow::Borrowed(message) }
    }

    pub fn is_gap(&self) -> bool {
        self.name == GAP_NAME
    }
}
