//! What a replica stores for a cell, and the log records that change it.

use std::fmt;

use bytes::Bytes;
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{
    CellId, CellName, Epoch, ReplicaId, Value, Version, get_generation, get_generation_start,
};

/// Replica IDs in order of host preference.
pub type ReplicaSet = SmallVec<[ReplicaId; 5]>;

/// The voters of one epoch of one cell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Config {
    pub epoch: Epoch,
    pub members: ReplicaSet,
    /// The revision of the placement rules under which `members` were chosen, or 0.
    pub rule_revision: u64,
}

/// In the encoded member count, it means that a rule revision precedes the members. A config without
/// one so keeps the encoding that directory cells and earlier disk formats have stored.
const RULE_REVISION_FLAG: usize = 1 << 6;

impl Serialize for Config {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { epoch, members, rule_revision } = self;
        if *rule_revision == 0 {
            return (epoch, members).serialize(serializer);
        }
        let mut fields = serializer.serialize_tuple(1 + members.len())?;
        fields.serialize_element(&(epoch, members.len() | RULE_REVISION_FLAG, rule_revision))?;
        members.iter().try_for_each(|member| fields.serialize_element(member))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Config {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2 + RULE_REVISION_FLAG, ConfigVisitor)
    }
}

struct ConfigVisitor;

impl<'de> Visitor<'de> for ConfigVisitor {
    type Value = Config;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a config")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Config, A::Error> {
        let create_error = || de::Error::custom("malformed config");
        let (epoch, count): (_, usize) = fields.next_element()?.ok_or_else(create_error)?;
        let mut config = Config::new(epoch, ReplicaSet::new());
        if count & RULE_REVISION_FLAG != 0 {
            config.rule_revision = fields.next_element()?.ok_or_else(create_error)?;
        }
        for _ in 0..count & !RULE_REVISION_FLAG {
            config.members.push(fields.next_element()?.ok_or_else(create_error)?);
        }
        Ok(config)
    }
}

impl Config {
    /// Returns a config without a rule revision.
    pub fn new(epoch: Epoch, members: ReplicaSet) -> Self {
        Self { epoch, members, rule_revision: 0 }
    }

    /// True for the config with which a cell is created, whose initial value is empty.
    pub fn is_initial(&self) -> bool {
        self.epoch == get_generation_start(get_generation(self.epoch))
    }

    pub fn quorum_size(&self) -> usize {
        self.members.len() / 2 + 1
    }

    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.members.contains(&replica)
    }

    /// Returns the index of `replica` in the order of host preference.
    pub fn get_rank(&self, replica: ReplicaId) -> Option<usize> {
        self.members.iter().position(|&member| member == replica)
    }
}

/// Ordered by `round`, then by `proposer`, so ballots of different replicas are never equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub proposer: ReplicaId,
}

impl Ballot {
    /// The ballot of an epoch's initial value.
    pub const ZERO: Self = Self { round: 0, proposer: ReplicaId(0) };
    /// The promise of a record that `recover` has frozen. Such a record never votes again.
    pub const FROZEN: Self = Self { round: u64::MAX, proposer: ReplicaId(0) };
}

/// Identifies one value within an epoch. The derived order is the protocol's order of values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ValueId {
    pub ballot: Ballot,
    pub version: Version,
}

/// The part of a value that replicas need without loading the value from disk.
/// The variants are stored, so new ones go last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueStatus {
    /// The value has no timers or sends, and only loading it shows whether the cell is deleted.
    /// Disk formats 1 and 2, and `recover`, store this.
    Unexamined,
    /// The value has undelivered sends, or timers of any kind.
    PendingWork,
    /// The value is the last of its epoch, if it is committed.
    Sealed { next: Box<Config>, next_status: NextEpochStatus },
    /// The value is idle, and has error records that its host must be able to report.
    IdleWithErrors,
    #[default]
    Idle,
    /// The value is idle, and the cell has not been written since its deletion.
    Deleted,
    /// Like `Deleted`, and every member of this epoch has synced these contents. The cell
    /// therefore needs no host.
    Dormant,
    /// The value has no sends, and only timers that repeat or were set for at least an hour. After an
    /// outage, cells with `PendingWork` get their hosts first.
    DeferrableTimers,
}

/// The status of an epoch's initial value. Disk formats 1 and 2 store the first two as a `bool`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NextEpochStatus {
    Idle,
    PendingWork,
    Deleted,
}

impl ValueStatus {
    pub fn is_deleted(&self) -> bool {
        matches!(
            self,
            Self::Deleted
                | Self::Dormant
                | Self::Sealed { next_status: NextEpochStatus::Deleted, .. }
        )
    }

    pub fn has_timers_or_sends(&self) -> bool {
        matches!(self, Self::PendingWork | Self::DeferrableTimers)
    }

    /// True if the value is known to have no timers, sends or errors.
    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Idle | Self::Unexamined) || self.is_deleted()
    }
}

/// A replica's voting state for one cell: everything except the value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    pub name: CellName,
    pub config: Config,
    pub promised: Ballot,
    pub accepted: ValueId,
    pub status: ValueStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredCell {
    Record(RecordHeader),
    /// This replica left the cell. The config is a later one that does not name it.
    Tombstone(Config),
}

/// A change to an existing record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordUpdate {
    Promise(Ballot),
    /// Applies `delta` to the value. `ballot` is `None` if it equals the accepted ballot.
    Accept {
        ballot: Option<Ballot>,
        version: Version,
        status: ValueStatus,
        delta: Bytes,
    },
    /// Makes the accepted value, a committed seal, the initial value of its next epoch.
    EnterNextEpoch,
}

impl RecordHeader {
    /// True if the cell needs no host, and this replica knows of no campaign since.
    pub fn is_dormant(&self) -> bool {
        self.status == ValueStatus::Dormant && self.promised == self.accepted.ballot
    }

    pub fn apply_update(&mut self, update: &RecordUpdate) {
        match update {
            RecordUpdate::Promise(ballot) => self.promised = *ballot,
            RecordUpdate::Accept { ballot, version, status, .. } => {
                let ballot = ballot.unwrap_or(self.accepted.ballot);
                self.promised = self.promised.max(ballot);
                self.accepted = ValueId { ballot, version: *version };
                self.status = status.clone();
            }
            RecordUpdate::EnterNextEpoch => {
                let ValueStatus::Sealed { next, next_status } = &self.status else { return };
                self.config = (**next).clone();
                self.status = match next_status {
                    NextEpochStatus::Idle => ValueStatus::Idle,
                    NextEpochStatus::PendingWork => ValueStatus::PendingWork,
                    NextEpochStatus::Deleted => ValueStatus::Deleted,
                };
                self.promised = Ballot::ZERO;
                self.accepted.ballot = Ballot::ZERO;
            }
        }
    }
}

/// One atomic entry of a node's log. Records become durable in the order of appending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    Update {
        cell: CellId,
        update: RecordUpdate,
    },
    /// Replaces whatever is stored for `header.name`. `value` is from [`crate::Value::encode`].
    Replace {
        header: Box<RecordHeader>,
        value: Bytes,
    },
    /// Replaces whatever is stored for `cell`.
    Tombstone {
        cell: CellId,
        config: Config,
    },
}

/// The error means that the stored deltas fail to apply, or fail their checksum.
pub type LoadedValue = Result<Value, Box<LastValidValue>>;

/// What a record held before its first bad delta. Only `recover` may use it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LastValidValue {
    pub id: ValueId,
    pub value: Value,
}

/// Counts the records that a data directory has ever appended. It survives compaction.
pub type LogPosition = u64;
