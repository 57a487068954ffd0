//! A *consumer* is a reader whose progress through a cell's events is stored in that cell.
//!
//! # Invariant
//!
//! Only the owner of a consumer changes it, and its cursor never decreases. A repeated or delayed
//! request changes nothing. The cell does not interpret `state`, so any protocol can use a consumer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::mutation::is_mutation_active;
use crate::{DeliveryLog, EndedValue, Event, FencingToken, SwarmTime, Version};

/// A consumer gets no older command. It is as long as the longest MQTT session can be away.
pub const COMMAND_RETENTION_MS: u64 = 30 * 24 * 3600 * 1000;
/// The limit on [`Consumer::state`].
pub const MAX_CONSUMER_STATE_BYTES: usize = 2048;

/// Names a consumer among those of one cell.
pub type ConsumerKey = [u8; 16];

/// One process or connection that reads for a consumer. This format is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerOwner {
    /// An owner with a higher epoch replaces this one without waiting for its lease.
    pub epoch: u64,
    /// Random.
    pub id: u64,
}

/// This format is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumer {
    pub owner: ConsumerOwner,
    pub revision: u64,
    /// The events up to this token are finished.
    pub cursor: FencingToken,
    /// An evicted consumer with the same key may have read the events up to this token.
    pub watermark: FencingToken,
    /// The time and the cell's version of the last change.
    pub update_time: SwarmTime,
    pub update_version: Version,
    /// Empty until the first update.
    pub state: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsumerChange {
    None,
    /// Creates the consumer or becomes its owner, unless its cursor has reached `through`, or an
    /// owner with at least the same epoch has changed it within `lease_ms`.
    Claim {
        through: FencingToken,
        lease_ms: u64,
    },
    /// Applies only for the owner, and only if `revision` is above the stored one.
    Update {
        revision: u64,
        cursor: FencingToken,
        state: Bytes,
    },
}

impl ConsumerChange {
    /// Returns the changed consumer, or `None` if `stored` stays. `initial` has the requesting owner,
    /// the cell's time and version, and the watermark of a new consumer.
    pub fn apply(&self, stored: Option<&Consumer>, initial: Consumer) -> Option<Consumer> {
        let Consumer { owner, update_time, update_version, .. } = initial;
        let changed = match (self, stored) {
            (Self::Claim { .. }, None) => Consumer { revision: update_version, ..initial },
            (Self::Claim { through, lease_ms }, Some(stored)) => {
                let is_leased = stored.owner.epoch >= owner.epoch
                    && update_time < stored.update_time.saturating_add(*lease_ms);
                let is_needed = stored.owner != owner && stored.cursor < *through;
                (is_needed && !is_leased).then(|| stored.clone())?
            }
            (Self::Update { revision, cursor, state }, Some(stored)) => {
                let is_current = stored.owner == owner && stored.revision < *revision;
                let is_unchecked = is_mutation_active("update_consumer_without_comparison");
                (is_current || is_unchecked).then(|| Consumer {
                    revision: *revision,
                    cursor: if is_unchecked { *cursor } else { stored.cursor.max(*cursor) },
                    state: state.clone(),
                    ..*stored
                })?
            }
            (Self::None, _) | (Self::Update { .. }, None) => return None,
        };
        Some(Consumer { owner, update_time, update_version, ..changed })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerRequest {
    /// `None` for a reader that stores no progress.
    pub key: Option<ConsumerKey>,
    pub owner: ConsumerOwner,
    pub change: ConsumerChange,
    /// Asks for the one-shot commands between the cursor and this token.
    pub commands_through: Option<FencingToken>,
    /// Asks for the last values above this token and the cursor.
    pub values_after: Option<FencingToken>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerReply {
    /// After the change. A refused change shows as another owner or revision.
    pub consumer: Option<Consumer>,
    /// The consumer may have read the events up to this token, whatever its cursor says.
    pub watermark: FencingToken,
    /// The stored commands that have not expired, in token order.
    pub commands: Vec<Event>,
    /// The other stored commands, without payloads.
    pub expired_commands: Vec<Event>,
    /// The last dropped command of each name, as in [`crate::EventBatch::last_commands`].
    pub dropped_commands: Vec<Event>,
    /// The last retained event of each name, whether or not it is still current.
    pub last_values: Vec<EndedValue>,
    /// See [`crate::EventBatch::cancellation_watermark`].
    pub cancellation_watermark: FencingToken,
    /// What disk format 5 has stored under the key, unless the request is an update.
    pub legacy_log: Option<DeliveryLog>,
}
