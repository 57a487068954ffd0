//! The stored form of a record without its cell ID. Logs, chunks, bases and header blocks share it.

use cellswarm_types::codec::{DecodeError, append_varint, decode_next, decode_varint, encode_into};
use cellswarm_types::{
    Ballot, CellId, Config, LogRecord, RecordHeader, RecordUpdate, ReplicaId, StoredCell, ValueId,
    ValueStatus,
};
use smallvec::SmallVec;

const REPLACE_TAG: u8 = 0;
const TOMBSTONE_TAG: u8 = 1;
const DAMAGED_TAG: u8 = 2;
const GAP_TAG: u8 = 3;
const PROMISE_TAG: u8 = 4;
const NEXT_EPOCH_TAG: u8 = 5;
const ACCEPT_TAG: u8 = 6;
/// An accept under the accepted ballot, with the status `Idle`.
const ACCEPT_IDLE_TAG: u8 = 7;
/// The same with the status `PendingWork`.
const ACCEPT_PENDING_TAG: u8 = 8;
/// The same with the status `DeferrableTimers`.
const ACCEPT_DEFERRABLE_TAG: u8 = 9;
const MALFORMED: DecodeError = DecodeError("stored operation");

/// One change of a cell. The concatenation of a cell's operations determines its state.
#[derive(Clone, Debug)]
pub(crate) enum Operation<'a> {
    Replace {
        header: Box<RecordHeader>,
        value: &'a [u8],
    },
    Tombstone(Config),
    /// The delta of `update` is empty, so that decoding copies no bytes.
    Update {
        update: RecordUpdate,
        delta: &'a [u8],
    },
    /// The value is lost. It last passed its checksum as `value`, which had the ID `id`.
    Damaged {
        id: ValueId,
        value: &'a [u8],
    },
    /// Operations may be missing here, so the value is lost.
    Gap,
}

/// The replica IDs that a sequence has named so far. Each later mention is an index.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplicaDictionary(SmallVec<[ReplicaId; 8]>);

pub(crate) fn encode_cell(cell: CellId, output: &mut Vec<u8>) {
    output.extend_from_slice(&cell.0.to_le_bytes());
}

pub(crate) fn decode_cell(input: &mut &[u8]) -> Result<CellId, DecodeError> {
    let (bytes, remainder) = input.split_first_chunk().ok_or(MALFORMED)?;
    *input = remainder;
    Ok(CellId(u64::from_le_bytes(*bytes)))
}

pub(crate) fn encode_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    append_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

pub(crate) fn decode_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = decode_varint(input)?.try_into().map_err(|_| MALFORMED)?;
    input.split_off(..length).ok_or(MALFORMED)
}

/// True if the first of the encoded `operations` makes all earlier ones obsolete.
pub(crate) fn starts_with_base(operations: &[u8]) -> bool {
    matches!(operations, [REPLACE_TAG | TOMBSTONE_TAG, ..])
}

/// Decodes self-contained operations. Malformed input ends with [`Operation::Gap`].
pub(crate) fn decode_operations(mut input: &[u8]) -> impl Iterator<Item = Operation<'_>> {
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| {
            Operation::decode(&mut input).unwrap_or_else(|_| {
                input = &[];
                Operation::Gap
            })
        })
    })
}

impl<'a> Operation<'a> {
    pub fn from_record(record: &'a LogRecord) -> (CellId, Self) {
        match record {
            LogRecord::Replace { header, value } => {
                (header.name.id(), Self::Replace { header: header.clone(), value })
            }
            LogRecord::Tombstone { cell, config } => (*cell, Self::Tombstone(config.clone())),
            LogRecord::Update {
                cell,
                update: RecordUpdate::Accept { ballot, version, status, delta },
            } => (*cell, Self::new_accept(*ballot, *version, status.clone(), delta)),
            LogRecord::Update { cell, update } => {
                (*cell, Self::Update { update: update.clone(), delta: &[] })
            }
        }
    }

    /// Returns the operation that stores `stored` with an empty value.
    pub fn from_stored_cell(stored: StoredCell) -> Self {
        match stored {
            StoredCell::Record(header) => Self::Replace { header: header.into(), value: &[] },
            StoredCell::Tombstone(config) => Self::Tombstone(config),
        }
    }

    fn new_accept(
        ballot: Option<Ballot>,
        version: u64,
        status: ValueStatus,
        delta: &'a [u8],
    ) -> Self {
        let update = RecordUpdate::Accept { ballot, version, status, delta: Default::default() };
        Self::Update { update, delta }
    }

    /// True for an accepted value of a deleted cell.
    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Update { update: RecordUpdate::Accept { status, .. }, .. } if status.is_deleted())
    }

    /// Applies the operation to a cell's header, and ignores its value or delta.
    pub fn apply_to_header(self, stored: &mut Option<StoredCell>) {
        match (self, &mut *stored) {
            (Self::Replace { header, .. }, _) => *stored = Some(StoredCell::Record(*header)),
            (Self::Tombstone(config), _) => *stored = Some(StoredCell::Tombstone(config)),
            (Self::Update { update, .. }, Some(StoredCell::Record(header))) => {
                header.apply_update(&update)
            }
            _ => {}
        }
    }

    /// Appends an encoding that depends on no other operation.
    pub fn encode(&self, output: &mut Vec<u8>) {
        ReplicaDictionary::default().encode_operation(self, output);
    }

    pub fn decode(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        ReplicaDictionary::default().decode_operation(input)
    }
}

impl ReplicaDictionary {
    /// A value is the last part of its operation.
    pub fn encode_operation(&mut self, operation: &Operation, output: &mut Vec<u8>) {
        match operation {
            Operation::Replace { header, value } => {
                output.push(REPLACE_TAG);
                encode_into(&header.name, output);
                self.encode_config(&header.config, output);
                self.encode_ballot(header.promised, output);
                self.encode_value_id(header.accepted, output);
                self.encode_status(&header.status, output);
                encode_bytes(value, output);
            }
            Operation::Tombstone(config) => {
                output.push(TOMBSTONE_TAG);
                self.encode_config(config, output);
            }
            Operation::Damaged { id, value } => {
                output.push(DAMAGED_TAG);
                self.encode_value_id(*id, output);
                encode_bytes(value, output);
            }
            Operation::Gap => output.push(GAP_TAG),
            Operation::Update { update: RecordUpdate::Promise(ballot), .. } => {
                output.push(PROMISE_TAG);
                self.encode_ballot(*ballot, output);
            }
            Operation::Update { update: RecordUpdate::EnterNextEpoch, .. } => {
                output.push(NEXT_EPOCH_TAG)
            }
            Operation::Update {
                update: RecordUpdate::Accept { ballot, version, status, .. },
                delta,
            } => {
                match (ballot, status) {
                    (None, ValueStatus::Idle) => output.push(ACCEPT_IDLE_TAG),
                    (None, ValueStatus::PendingWork) => output.push(ACCEPT_PENDING_TAG),
                    (None, ValueStatus::DeferrableTimers) => output.push(ACCEPT_DEFERRABLE_TAG),
                    _ => {
                        output.extend([ACCEPT_TAG, ballot.is_some().into()]);
                        ballot.inspect(|&ballot| self.encode_ballot(ballot, output));
                        self.encode_status(status, output);
                    }
                }
                append_varint(*version, output);
                encode_bytes(delta, output);
            }
        }
    }

    pub fn decode_operation<'a>(
        &mut self,
        input: &mut &'a [u8],
    ) -> Result<Operation<'a>, DecodeError> {
        let (ballot, status) = match *input.split_off_first().ok_or(MALFORMED)? {
            ACCEPT_IDLE_TAG => (None, ValueStatus::Idle),
            ACCEPT_PENDING_TAG => (None, ValueStatus::PendingWork),
            ACCEPT_DEFERRABLE_TAG => (None, ValueStatus::DeferrableTimers),
            ACCEPT_TAG => {
                let ballot = decode_next::<bool>(input)?.then(|| self.decode_ballot(input));
                (ballot.transpose()?, self.decode_status(input)?)
            }
            REPLACE_TAG => {
                let header = Box::new(RecordHeader {
                    name: decode_next(input)?,
                    config: self.decode_config(input)?,
                    promised: self.decode_ballot(input)?,
                    accepted: self.decode_value_id(input)?,
                    status: self.decode_status(input)?,
                });
                return Ok(Operation::Replace { header, value: decode_bytes(input)? });
            }
            TOMBSTONE_TAG => return self.decode_config(input).map(Operation::Tombstone),
            DAMAGED_TAG => {
                let id = self.decode_value_id(input)?;
                return Ok(Operation::Damaged { id, value: decode_bytes(input)? });
            }
            GAP_TAG => return Ok(Operation::Gap),
            PROMISE_TAG => {
                let update = RecordUpdate::Promise(self.decode_ballot(input)?);
                return Ok(Operation::Update { update, delta: &[] });
            }
            NEXT_EPOCH_TAG => {
                return Ok(Operation::Update { update: RecordUpdate::EnterNextEpoch, delta: &[] });
            }
            _ => return Err(MALFORMED),
        };
        Ok(Operation::new_accept(ballot, decode_varint(input)?, status, decode_bytes(input)?))
    }

    fn encode_replica(&mut self, replica: ReplicaId, output: &mut Vec<u8>) {
        let index = self.0.iter().position(|&other| other == replica);
        append_varint(index.unwrap_or(self.0.len()) as u64, output);
        if index.is_none() {
            self.0.push(replica);
            encode_into(&replica, output);
        }
    }

    fn decode_replica(&mut self, input: &mut &[u8]) -> Result<ReplicaId, DecodeError> {
        let index: usize = decode_next(input)?;
        if index == self.0.len() {
            self.0.push(decode_next(input)?);
        }
        self.0.get(index).copied().ok_or(MALFORMED)
    }

    fn encode_ballot(&mut self, ballot: Ballot, output: &mut Vec<u8>) {
        append_varint(ballot.round, output);
        self.encode_replica(ballot.proposer, output);
    }

    fn decode_ballot(&mut self, input: &mut &[u8]) -> Result<Ballot, DecodeError> {
        Ok(Ballot { round: decode_varint(input)?, proposer: self.decode_replica(input)? })
    }

    fn encode_value_id(&mut self, id: ValueId, output: &mut Vec<u8>) {
        self.encode_ballot(id.ballot, output);
        append_varint(id.version, output);
    }

    fn decode_value_id(&mut self, input: &mut &[u8]) -> Result<ValueId, DecodeError> {
        Ok(ValueId { ballot: self.decode_ballot(input)?, version: decode_varint(input)? })
    }

    fn encode_config(&mut self, config: &Config, output: &mut Vec<u8>) {
        encode_into(&(config.epoch, config.rule_revision, config.members.len()), output);
        config.members.iter().for_each(|&member| self.encode_replica(member, output));
    }

    fn decode_config(&mut self, input: &mut &[u8]) -> Result<Config, DecodeError> {
        let (epoch, rule_revision, member_count): (_, u64, usize) = decode_next(input)?;
        let members = (0..member_count).map(|_| self.decode_replica(input));
        Ok(Config { epoch, rule_revision, members: members.collect::<Result<_, _>>()? })
    }

    fn encode_status(&mut self, status: &ValueStatus, output: &mut Vec<u8>) {
        if let ValueStatus::Sealed { next, next_status } = status {
            encode_into(&(true, next_status), output);
            self.encode_config(next, output);
        } else {
            encode_into(&(false, status), output);
        }
    }

    fn decode_status(&mut self, input: &mut &[u8]) -> Result<ValueStatus, DecodeError> {
        let is_sealed: bool = decode_next(input)?;
        if !is_sealed {
            return decode_next(input);
        }
        let next_status = decode_next(input)?;
        Ok(ValueStatus::Sealed { next: self.decode_config(input)?.into(), next_status })
    }
}
