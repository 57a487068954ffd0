//! Computes a cell's value from its operations: a base, and the updates after it.
//!
//! # Invariant
//!
//! No update is applied after a lost or failed one, and each value passes its checksum. Otherwise a
//! replica could offer, under the ID that it accepted, a value that no host proposed.

use cellswarm_types::{
    Ballot, LastValidValue, LoadedValue, RecordHeader, RecordUpdate, UnverifiedValue, Value,
};

use crate::operation::{Operation, decode_operations};

/// The number of operations between two calls of `report_progress`.
const PROGRESS_OPERATION_COUNT: usize = 64;

#[allow(clippy::large_enum_variant, reason = "one exists at a time, on the stack")]
pub(crate) enum CellState {
    /// The cell has no record, or has a tombstone.
    Absent,
    Intact(Box<RecordHeader>, Value),
    Damaged(Box<LastValidValue>, DamageCause),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DamageCause {
    /// An entry failed its own checksum, or a base records earlier damage.
    LostOperations,
    /// All operations up to the failed one are intact, so the disk is not the cause.
    Divergence,
}

#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "one exists at a time, on the stack")]
enum PartialState {
    Absent,
    Record(Box<RecordHeader>, UnverifiedValue),
    Damaged,
}

impl PartialState {
    fn apply_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Replace { header, value } => {
                let value = Value::decode(value).map(UnverifiedValue::new);
                *self = value.map_or(Self::Damaged, |value| Self::Record(header, value));
            }
            Operation::Tombstone(_) => *self = Self::Absent,
            Operation::Damaged { .. } | Operation::Gap => *self = Self::Damaged,
            Operation::Update { update, delta } => {
                let Self::Record(header, value) = self else { return };
                header.apply_update(&update);
                if value.apply_delta(delta).is_err() {
                    *self = Self::Damaged;
                }
            }
        }
    }

    /// Returns `None` if the value is damaged.
    fn verify_checksum(self) -> Option<CellState> {
        match self {
            Self::Absent => Some(CellState::Absent),
            Self::Record(header, value) => {
                value.verify_checksum().ok().map(|value| CellState::Intact(header, value))
            }
            Self::Damaged => None,
        }
    }
}

impl CellState {
    /// `operations` is a sequence of parts, each with whole operations.
    pub fn from_operations(operations: &[&[u8]], report_progress: &mut dyn FnMut()) -> Self {
        let mut state = PartialState::Absent;
        for (index, operation) in decode_parts(operations).enumerate() {
            state.apply_operation(operation);
            if index % PROGRESS_OPERATION_COUNT == 0 {
                report_progress();
            }
        }
        state.verify_checksum().unwrap_or_else(|| examine_damage(operations, report_progress))
    }

    /// Returns the one operation that stores this state, unless the cell is absent.
    pub fn encode_base(self) -> Option<Vec<u8>> {
        let mut output = Vec::new();
        match self {
            Self::Absent => return None,
            Self::Intact(header, value) => {
                Operation::Replace { header, value: &value.encode() }.encode(&mut output)
            }
            Self::Damaged(last_valid, _) => {
                Operation::Damaged { id: last_valid.id, value: &last_valid.value.encode() }
                    .encode(&mut output)
            }
        }
        Some(output)
    }

    pub fn into_record(self) -> Option<(RecordHeader, Value)> {
        if let Self::Intact(header, value) = self { Some((*header, value)) } else { None }
    }

    pub fn into_loaded_value(self) -> LoadedValue {
        match self {
            Self::Absent => Err(Box::default()),
            Self::Intact(_, value) => Ok(value),
            Self::Damaged(last_valid, _) => Err(last_valid),
        }
    }
}

fn decode_parts<'a>(parts: &[&'a [u8]]) -> impl Iterator<Item = Operation<'a>> {
    parts.iter().flat_map(|part| decode_operations(part))
}

/// Finds the last value that passes its checksum, and the reason why the next one does not.
fn examine_damage(operations: &[&[u8]], report_progress: &mut dyn FnMut()) -> CellState {
    let (mut state, mut last_valid) = (PartialState::Absent, Box::<LastValidValue>::default());
    let (mut name, mut cause) = (None, DamageCause::LostOperations);
    for operation in decode_parts(operations) {
        match &operation {
            Operation::Replace { header, .. } => name = Some(header.name.clone()),
            Operation::Damaged { id, value } => {
                let value = Value::decode(value).map(|value| LastValidValue { id: *id, value });
                *last_valid = value.unwrap_or_default();
            }
            // A ballot is comparable only within its epoch, and a gap may hide a change of epoch.
            Operation::Gap | Operation::Update { update: RecordUpdate::EnterNextEpoch, .. } => {
                last_valid.id.ballot = Ballot::ZERO
            }
            _ => {}
        }
        let is_lost = matches!(state, PartialState::Damaged)
            || matches!(operation, Operation::Gap | Operation::Damaged { .. });
        state.apply_operation(operation);
        match state.clone().verify_checksum() {
            Some(CellState::Intact(header, value)) => {
                *last_valid = LastValidValue { id: header.accepted, value }
            }
            Some(_) => {}
            None if is_lost => state = PartialState::Damaged,
            None => (state, cause) = (PartialState::Damaged, DamageCause::Divergence),
        }
        report_progress();
    }
    let (cell, version) = (name.as_ref().map(|name| name.as_str()), last_valid.id.version);
    tracing::error!(cell, version, "the stored value differs from its host's, and needs repair");
    CellState::Damaged(last_valid, cause)
}
