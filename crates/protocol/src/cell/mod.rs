//! What a cell's value means: how each operation reads and changes its sections.
//!
//! This module knows nothing of ballots or messages. The host gives it a [`Transaction`], and
//! withholds the result until the transaction's version is committed.

mod audit_eviction;
pub(crate) mod backup_contents;
pub(crate) mod backup_snapshot;
pub(crate) mod calendar;
mod deduplication;
mod deferred_replies;
pub(crate) mod deletion;
pub(crate) mod directory;
mod editor;
pub(crate) mod error_log;
mod events;
mod forecast;
mod handler;
mod history;
pub(crate) mod inbox;
mod operations;
pub(crate) mod outbox;
mod prefix_quota;
mod reply_blocks;
mod reply_list;
pub(crate) mod restoration;
pub(crate) mod send_cycles;
mod sender_cache;
mod sender_compaction;
mod sender_entry;
mod sender_log;
mod sender_reset;
mod sender_segment;
mod sender_sweep;
pub(crate) mod timers;
mod validation;

use std::time::Duration;

use cellswarm_types::codec::decode;
use cellswarm_types::version::{ClusterVersion, next};
use cellswarm_types::{
    BackupNumber, CellId, ClockReading, DeltaBuilder, PrefixQuota, RecordHeader, Section, Value,
    Version,
};
pub(crate) use deferred_replies::FinishedCall;
use editor::CellEditor;
use events::EventStore;
pub(crate) use forecast::ForecastIds;
pub(crate) use operations::{Answer, Step};
use outbox::Outbox;
use send_cycles::{CycleResolution, DetectedCycle, WaitState};
pub(crate) use sender_cache::SenderCache;
pub(crate) use sender_reset::count_sender_resets;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use timers::TimerTable;

/// The keys of [`Section::Metadata`]. The discriminants are stored.
#[derive(Clone, Copy)]
enum MetadataKey {
    /// The latest deployment that has run.
    Deployment = 0,
    /// The deployment that last wrote the state. A stored 0 marks a deletion.
    StateDeployment = 1,
    /// The latest swarm time that a handler has observed, or that a due time derives from.
    Time = 2,
    NextSendSequence = 3,
    EvictableSenderCount = 4,
    EvictedThrough = 5,
    LastDroppedEvent = 6,
    LastDroppedLog = 7,
    /// Present while a restore has suspended the timers and sends.
    Suspension = 8,
    /// Occurs in values of disk format 3, and is not read.
    Format3CalendarBound = 9,
    /// A bound on the calendar times that handlers have read.
    CalendarBound = 10,
    /// The era of the calendar to which the cron timers are adapted.
    CronEra = 11,
    StateVersion = 12,
    DroppedEventTime = 24,
    DroppedLogTime = 25,
    /// The first byte of the key of an ended value's token. The event's name follows.
    EndedValue = 26,
    /// The highest token of an evicted ended value.
    CancellationWatermark = 27,
    /// Disk format 5: the first byte of the key of a command low watermark. The key of its MQTT client follows.
    CommandLowWatermark = 28,
    /// The highest token that an evicted consumer, or command low watermark, may have passed.
    ConsumerWatermark = 29,
    /// Disk format 5: the first byte of the key of a command's delivery. Its client, topic and token follow.
    CommandDelivery = 60,
    /// The cell knows the deliveries above this token. Absent until it emits a command.
    DeliveryWatermark = 61,
    /// The first byte of the key of a consumer. Its `ConsumerKey` follows.
    Consumer = 63,
    /// The first byte of the key of the last dropped command of a name. That name follows.
    DroppedCommand = 64,
    // Disk format 5 has a count of deliveries under 69.
    // The keys of `cellswarm_types::history` start with 70 and 71.
    /// The first byte of the key of a call whose reply is deferred.
    PendingReply = 72,
    /// The first byte of the key of a count of senders' resets.
    SenderResets = 79,
    DeletedEvents = 62,
    /// The first byte of the key of each error record.
    Errors = 16,
    /// The number of keys of [`Section::Senders`] that are blocks of replies, or belong to the log.
    ReplyBlockCount = 31,
    TransientSenderCount = 32,
    TransientSenderWatermark = 33,
    SessionSenderCount = 34,
    SessionSenderWatermark = 35,
    /// The swarm time, in seconds, before which no plain sender can be evicted.
    NextPlainEvictionTime = 36,
    /// The size of [`Section::Senders`] after its last compaction.
    CompactedBytes = 37,
    /// The swarm time of that compaction, in seconds.
    CompactionTime = 38,
    /// The total size of the inbox entries.
    InboxBytes = 39,
    /// The highest version that a send of an evicted source has created.
    InboxWatermark = 40,
    /// The generation of the restore that imported the cell.
    ImportGeneration = 41,
    /// The latest backup for which the cell has taken its snapshot.
    Backup = 42,
    SnapshotState = 43,
    /// The first byte of the key of an inbox entry.
    InboxEntry = 44,
    /// The first byte of a key of the undo log. A section and a key of that section follow.
    UndoEntry = 45,
    /// The sequence of the first send with a callback that a release after 0.5.0 has made.
    FirstTableCallback = 47,
    /// Present while the value only stores `unknown_cell` outcomes, so that the cell does not exist.
    Absence = 50,
}

/// Decodes an entry of a section that only this module writes.
fn decode_entry<'a, T: Deserialize<'a>>(entry: &'a [u8]) -> T {
    decode(next::decode_entry(entry))
        .expect("entries are written or validated by this module, and protected by checksums")
}

fn get_metadata<T: DeserializeOwned + Default>(value: &Value, key: MetadataKey) -> T {
    value[Section::Metadata].get(&[key as u8]).map_or_else(T::default, decode_entry)
}

/// What a transaction knows of its node.
#[derive(Clone, Copy)]
pub(crate) struct NodeView<'a> {
    /// Has every deployment that the transaction's handler may have seen.
    pub catalog_revision: u64,
    /// The highest backup number of the cells that this node has hosted.
    pub latest_backup: BackupNumber,
    /// The format of the entries to write.
    pub cluster_version: ClusterVersion,
    pub max_inbox_bytes: usize,
    pub prefix_quota: Option<&'static PrefixQuota>,
    /// The messages per second from which a cell is hot.
    pub hot_rate: u32,
    /// Every later version is this host's.
    pub adopted_version: Version,
    pub hosting_duration: Duration,
    /// True for a destination to which the cell has completed no send for seconds.
    pub is_destination_stalled: &'a dyn Fn(CellId) -> bool,
    /// Returns `None` for a destination without undelivered sends.
    pub get_wait_state: &'a dyn Fn(CellId) -> Option<&'a WaitState>,
    /// Returns the strongest resolution that any destination has for a source.
    pub find_resolution: &'a dyn Fn(CellId) -> Option<CycleResolution>,
}

/// One atomic step of a cell: a request, a timer's firing or a send's outcome. It creates a version if it
/// changes anything.
pub(crate) struct Transaction<'a> {
    pub cell: CellEditor<'a>,
    senders: &'a mut SenderCache,
    /// The host must pass these to its outbox.
    pub detected_cycles: Vec<DetectedCycle>,
    /// The host may have ingresses that wait for these.
    pub finished_calls: Vec<FinishedCall>,
}

impl<'a> Transaction<'a> {
    pub fn new(
        header: &'a RecordHeader,
        value: &'a mut Value,
        changes: &'a mut DeltaBuilder,
        senders: &'a mut SenderCache,
        version: Version,
        clock: ClockReading,
        node: NodeView<'a>,
    ) -> Self {
        let mut transaction = Self {
            cell: CellEditor::new(header, value, changes, version, clock, node),
            senders,
            detected_cycles: Vec::new(),
            finished_calls: Vec::new(),
        };
        transaction.cell.apply_calendar_bound();
        transaction
    }
}
