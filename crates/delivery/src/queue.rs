//! The unfinished events of one cell for one consumer, and what the cell stores about them.

use std::collections::VecDeque;
use std::num::NonZeroU16;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, CellName, DeliveryStage, Event, FencingToken, Timestamp};
use serde::{Deserialize, Serialize};

use crate::lost_reports::GapReports;
use crate::packet_ids::Block;
use crate::selection::Origin;
use crate::{DropCause, FilterStart, GroupStart, Message, Qos, STALL_TIMEOUT, hash_topic};

/// Bounds the size of a consumer.
pub(crate) const MAX_STORED_EXCHANGE_COUNT: usize = 32;
/// The [`Exchange::topic_hash`] of a command that was passed while its topics were unknown.
pub(crate) const ALL_TOPICS_HASH: u64 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueKey {
    pub cell: CellId,
    /// The hash of a shared subscription's group, or `None` for the session's own consumer.
    pub group: Option<u64>,
}

/// A tracked command above the cursor that is no longer just queued. This format is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub token: FencingToken,
    pub topic_hash: u64,
    pub stage: DeliveryStage,
    /// Set while a QoS 2 exchange is open.
    pub packet_id: Option<NonZeroU16>,
}

/// The content of [`cellswarm_types::Consumer::state`]. This format is stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ConsumerState {
    /// Of the connection that has written it.
    pub epoch: u64,
    pub block: Option<Block>,
    /// In token order.
    pub exchanges: Vec<Exchange>,
    /// True until the client has acknowledged a publish that tells it of lost commands.
    pub has_gap: bool,
    /// The filters that have selected commands, and their removals, for a connection that lacks its record.
    pub filters: Vec<FilterStart>,
    pub gap_reports: Option<GapReports>,
    /// The blocks that `block` has replaced, while the record may lack their retired IDs.
    pub previous_blocks: Vec<Block>,
    /// Up to here, `exchanges` has each command on every topic that its writer knew. A later event may
    /// have left, so such a command must not be sent on another topic. Zero unless it is above the cursor.
    pub started_through: FencingToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// The connection cannot tell whether the command is selected. A later entry passes it.
    Withheld,
    Queued,
    /// The command has its packet ID, or is to get a single attempt. Its PUBLISH is next.
    Prepared,
    Published,
    /// PUBREC has arrived, and PUBREL is next.
    Received,
    Released,
    /// Acknowledged or reported. A tracked entry stays until the cursor has passed it.
    Finished,
}

pub(crate) struct Entry {
    pub message: Message,
    pub topic_hash: u64,
    pub origin: Origin,
    pub stage: Stage,
    /// Set for a QoS 2 exchange.
    pub packet_id: Option<NonZeroU16>,
    pub is_tracked: bool,
    /// True if it stands for a command that no known filter and route give a topic.
    pub is_placeholder: bool,
    /// True if it is sent at QoS 1 at most, and never resent.
    pub is_single_attempt: bool,
    /// True if the client may have acted on it.
    pub may_have_effect: bool,
    /// True if no resend by another connection could follow a later packet of this one.
    pub is_settled: bool,
    /// Why it must be discarded once its consumer shows that it is unfinished.
    pub drop_cause: Option<DropCause>,
    /// True if a value follows this command on its topic.
    pub is_superseded: bool,
    /// The filter that has selected it, for [`ConsumerState::filters`].
    pub filter: Option<Box<FilterStart>>,
    pub queue_time: Timestamp,
    /// From then on, a command waits.
    pub wait_time: Timestamp,
}

impl Entry {
    pub fn get_fencing_token(&self) -> FencingToken {
        self.message.event.token
    }

    pub fn is_exchange(&self) -> bool {
        (self.packet_id.is_some() || self.is_single_attempt)
            && (Stage::Prepared..Stage::Finished).contains(&self.stage)
    }

    /// Returns what the consumer must store before the entry's next packet.
    pub fn describe_exchange(&self) -> Option<Exchange> {
        let stage = match self.stage {
            Stage::Finished => DeliveryStage::Completed,
            _ if !self.is_exchange() => return None,
            _ if self.is_single_attempt => DeliveryStage::PublishedOnce,
            Stage::Received | Stage::Released => DeliveryStage::Released,
            _ => DeliveryStage::Published,
        };
        let packet_id = self.packet_id.filter(|_| self.stage != Stage::Finished);
        // The placeholder of a resumed exchange has the hash of that exchange instead.
        let has_unknown_topics = self.is_placeholder
            && self.topic_hash == hash_topic(&self.message.topic)
            && !is_mutation_active("pass_command_on_one_topic");
        let topic_hash = if has_unknown_topics { ALL_TOPICS_HASH } else { self.topic_hash };
        Some(Exchange { token: self.get_fencing_token(), topic_hash, stage, packet_id })
    }

    /// Lets another connection send the command, unless this one has.
    pub fn cancel_single_attempt(&mut self) {
        if self.is_single_attempt && self.stage == Stage::Prepared {
            (self.stage, self.is_single_attempt) = (Stage::Queued, false);
        }
    }

    /// Continues the exchange that another connection has started for this command.
    pub fn resume_exchange(&mut self, exchange: Exchange) {
        self.packet_id = exchange.packet_id;
        self.message.is_duplicate = true;
        match exchange.stage {
            DeliveryStage::Completed => self.stage = Stage::Finished,
            DeliveryStage::PublishedOnce => self.drop_cause = Some(DropCause::UNCONFIRMED),
            DeliveryStage::Published => self.stage = Stage::Prepared,
            DeliveryStage::Released => (self.stage, self.may_have_effect) = (Stage::Received, true),
        }
        if self.packet_id.is_some() {
            self.message.qos = Qos::ExactlyOnce;
        }
    }
}

/// The part of a cell's commands that precedes the connection's first batch of that cell.
pub(crate) struct History {
    pub through: FencingToken,
    /// The last command of each name up to `through` that the queue may select.
    pub last_commands: Vec<Event>,
    /// The last of those that it would send.
    pub last_selected: Option<FencingToken>,
    /// Set if it has commands from before the filter of a group's member.
    pub group_start: Option<GroupStart>,
}

impl History {
    pub fn new(through: FencingToken) -> Box<Self> {
        Box::new(Self {
            through,
            last_commands: Vec::new(),
            last_selected: None,
            group_start: None,
        })
    }
}

/// The one request of a queue that is in flight.
pub(crate) struct PendingRequest {
    pub start_time: Timestamp,
    pub claim_token: Option<FencingToken>,
    pub is_update: bool,
    pub reads_history: bool,
    pub reads_retained_events: bool,
}

pub(crate) struct Queue {
    pub key: QueueKey,
    pub cell: CellName,
    /// The commands are in token order.
    pub entries: VecDeque<Entry>,
    /// No entry has a higher token.
    pub max_token: FencingToken,
    /// While it is set, nothing is sent.
    pub history: Option<Box<History>>,
    pub request: Option<PendingRequest>,
    /// While another member of the group owns the consumer: when to claim it again.
    pub retry_time: Timestamp,
    /// Until then, waiting commands need no read of the cell.
    pub verified_until: Timestamp,
    pub needs_verification: bool,
    /// When the client last answered, or an entry was last sent.
    pub progress_time: Timestamp,
    /// Tracked entries advance only while the connection owns the consumer.
    pub is_owner: bool,
    pub revision: u64,
    /// The committed cursor and state.
    pub stored_cursor: FencingToken,
    pub stored: ConsumerState,
    /// The next cursor and state. `state.exchanges` has only the stored ones that no entry has resumed.
    pub cursor: FencingToken,
    pub state: ConsumerState,
    /// See [`cellswarm_types::ConsumerReply::watermark`].
    pub watermark: FencingToken,
    /// Set while changes other than those of entries wait for the consumer.
    pub registration: Option<Box<Registration>>,
    /// A block that the record has yet to commit, with that revision.
    pub pending_block: Option<(u16, u64)>,
    /// A block that the record frees once the consumer has lost it.
    pub reclaimed_block: Option<u16>,
}

#[derive(Default)]
pub(crate) struct Registration {
    /// Additions and removals.
    pub filters: Vec<FilterStart>,
    pub needs_block: bool,
    pub clears_gap: bool,
}

impl Queue {
    pub fn new(key: QueueKey, cell: &CellName) -> Box<Self> {
        Box::new(Self {
            key,
            cell: cell.clone(),
            entries: VecDeque::new(),
            max_token: FencingToken::default(),
            history: None,
            request: None,
            retry_time: Timestamp::default(),
            verified_until: Timestamp::default(),
            needs_verification: false,
            progress_time: Timestamp::default(),
            is_owner: false,
            revision: 0,
            stored_cursor: FencingToken::default(),
            stored: ConsumerState::default(),
            cursor: FencingToken::default(),
            state: ConsumerState::default(),
            watermark: FencingToken::default(),
            registration: None,
            pending_block: None,
            reclaimed_block: None,
        })
    }

    pub fn is_idle(&self) -> bool {
        self.entries.is_empty()
            && self.history.is_none()
            && self.request.is_none()
            && self.registration.is_none()
            && self.pending_block.is_none()
            && self.reclaimed_block.is_none()
    }

    /// True if an UNSUBSCRIBE may have to remove a filter from the consumer.
    pub fn has_registered_filter(&self) -> bool {
        self.key.group.is_none() && self.state.filters.iter().any(|filter| !filter.is_removed)
    }

    /// True if its cell, another member of its group, or the session's filters keep it from advancing.
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        match &self.request {
            Some(request) => request.start_time + STALL_TIMEOUT <= now,
            None => {
                now < self.retry_time
                    || self.entries.front().is_some_and(|entry| entry.stage == Stage::Withheld)
            }
        }
    }

    pub fn count_bytes(&self) -> usize {
        let entry_bytes = self.entries.iter().map(|entry| entry.message.count_heap_bytes());
        size_of::<Self>() + self.entries.len() * size_of::<Entry>() + entry_bytes.sum::<usize>()
    }

    pub fn count_exchanges(&self) -> usize {
        self.entries.iter().filter(|entry| entry.is_exchange()).count()
    }

    /// True if the consumer stores what the next packet of `entry` needs.
    pub fn is_committed(&self, entry: &Entry) -> bool {
        let is_stored = |exchange| self.stored.exchanges.contains(&exchange);
        !entry.is_tracked || entry.describe_exchange().is_none_or(is_stored)
    }

    /// Iterates over the packet IDs that the consumer stores or is about to store.
    pub fn list_open_ids(&self) -> impl Iterator<Item = NonZeroU16> {
        let exchanges = self.state.exchanges.iter().chain(&self.stored.exchanges);
        let open = self.entries.iter().filter(|entry| entry.stage != Stage::Finished);
        let entry_ids = open.filter_map(|entry| entry.packet_id);
        entry_ids.chain(exchanges.filter_map(|exchange| exchange.packet_id))
    }

    /// Adds a command before all later events. A value goes to the end, even if it is a replayed one.
    pub fn insert_entry(&mut self, entry: Entry) {
        let token = entry.get_fencing_token();
        let is_inserted = entry.message.is_command() && token < self.max_token;
        let index = is_inserted
            .then(|| self.entries.iter().position(|other| token < other.get_fencing_token()));
        self.entries.insert(index.flatten().unwrap_or(self.entries.len()), entry);
        self.max_token = self.max_token.max(token);
    }
}
