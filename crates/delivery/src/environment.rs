//! What a [`crate::Delivery`] needs from its connection.

use std::num::NonZeroU16;

use bytes::Bytes;
use cellswarm_types::{
    CellName, ClockReading, ConsumerRequest, Event, EventPosition, SwarmTime, Timestamp,
};

use crate::{DropCause, FilterStart, Match, Message, QueueKey, StartTime};

/// A state in which the connection may lack filters or routes that another connection has.
#[derive(Clone, Copy, Debug)]
pub struct Uncertainty {
    pub since: Timestamp,
    /// The missing filters and routes select no earlier command.
    pub known_until: Option<StartTime>,
}

/// One change of the session's record. This is all that delivery stores there.
#[derive(Clone, Copy, Debug)]
pub enum RecordChange<'a> {
    /// The cell to which a block of packet IDs is assigned.
    Block {
        index: u16,
        cell: Option<&'a CellName>,
    },
    AbandonedIds {
        page_index: u16,
        page: u128,
    },
    ResentIds {
        page_index: u16,
        page: u128,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordStatus {
    /// The connection does not know its record yet.
    Unloaded,
    /// A change has waited for its commit for a second.
    Stalled,
    Available,
}

pub trait Environment {
    fn get_time(&self) -> Timestamp;
    fn read_clock(&self) -> ClockReading;
    /// Requests a call of [`crate::Delivery::advance`] at `time` or earlier. Each call repeats its requests.
    fn request_wake(&mut self, time: Timestamp);

    /// Returns each pair of a filter and a route that gives `event` a topic. For a command, that
    /// includes the routes that have been removed.
    fn match_event(&self, cell: &CellName, event: &Event) -> Vec<Match>;
    /// True if a current route gives the event `name` of `cell` the topic `topic`, whatever the filters.
    fn has_topic(&self, cell: &CellName, name: &str, topic: &str) -> bool;
    /// True if the session may have missed a dropped command of unknown name, up to `record`.
    fn may_miss_command(&self, cell: &CellName, record: &Event) -> bool;
    /// Returns the session's last removals, at most [`crate::MAX_STORED_FILTER_COUNT`]. A consumer or a copy
    /// of the record may still have those filters.
    fn list_removed_filters(&self) -> Vec<FilterStart>;
    fn get_uncertainty(&self) -> Option<Uncertainty>;
    /// Returns the payload for the client, under the route of `matched`.
    fn convert_payload(&self, matched: &Match, payload: &Bytes) -> Result<Bytes, DropCause>;
    /// The consumers that an epoch below this has updated belong to earlier sessions.
    fn get_session_epoch(&self) -> u64;
    /// An unconfirmed filter that a consumer stores with an earlier start has since been removed.
    fn get_min_unconfirmed_start(&self) -> SwarmTime;

    fn has_write_capacity(&self) -> bool;
    /// True if the client's packets have waited behind its publishes for a second.
    fn has_unread_acknowledgements(&self) -> bool;
    /// Queues a PUBLISH, which has no `packet_id` at QoS 0. Fails if the client cannot take it.
    fn send_publish(
        &mut self,
        cell: &CellName,
        message: &Message,
        packet_id: Option<NonZeroU16>,
    ) -> Result<(), DropCause>;
    fn send_release(&mut self, packet_id: NonZeroU16);
    /// Reports that `event`, or with `None` any number of events, does not reach the client on `topic`.
    fn report_drop(
        &mut self,
        cell: &CellName,
        topic: &str,
        event: Option<&Event>,
        cause: DropCause,
    );

    /// Names the process whose memory holds the reports. A restart changes it.
    fn get_process_id(&self) -> u64;
    fn is_process_alive(&self, process_id: u64) -> bool;

    /// Repeats `request` until `cell` answers, and passes the reply to [`crate::Delivery::handle_reply`].
    /// A cell that does not exist gives the default reply.
    fn submit_request(&mut self, key: QueueKey, cell: &CellName, request: ConsumerRequest);
    /// Reads the events and current values of `cell`, for [`crate::Delivery::handle_read`].
    fn read_events(&mut self, cell: &CellName, start: EventPosition);

    fn get_record_status(&self) -> RecordStatus;
    /// Returns the revision of the record that has `change`. Revisions commit in order.
    fn change_record(&mut self, change: RecordChange) -> u64;
    fn is_record_committed(&self, revision: u64) -> bool;
    /// Takes up to `count` spare blocks from the zone, for [`crate::Delivery::handle_spare_blocks`].
    fn request_spare_blocks(&mut self, count: u16);
}
