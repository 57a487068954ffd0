//! The bytes of a batch. See journal/wire-bytes.md.
//!
//! A follower usually knows the epoch, round and version of a cell. An *abbreviated* batch therefore
//! has only a prefix of each cell's ID and the low bits of its version.
//!
//! ```text
//! full         cell | epoch | round | for a write: version | version step | packed delta
//! abbreviated  cell prefix (4)      | for a write: 0, version (7 bits) | packed delta
//!                                              or: 1, version (15 bits) | version step | packed delta
//! ```
//!
//! # Invariant
//!
//! A batch has a 64-bit checksum of its full subjects and deltas, and the receiver handles none of
//! its requests unless it has restored all. Otherwise a vote could stand for another value.

use bytes::Bytes;
use cellswarm_types::codec::{decode_next, encode_into};
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellId, DeltaPacker, Epoch, ValueStatus};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::message::{Accept, Message, RegisterMessage};

const MAX_BATCH_REQUESTS: usize = u64::BITS as usize;
/// The limit on the encoded requests. It leaves a packet room for the header and a few votes.
pub(crate) const MAX_BATCH_BYTES: usize = 1344;
const TYPICAL_BATCH_REQUESTS: usize = 16;
const HAS_VERSION_STEP: u16 = 1 << 15;

/// The high half of a [`CellId`].
pub(crate) type CellPrefix = u32;

pub(crate) fn get_cell_prefix(cell: CellId) -> CellPrefix {
    (cell.0 >> CellPrefix::BITS) as CellPrefix
}

/// What a request and its vote have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Subject {
    pub cell: CellId,
    pub epoch: Epoch,
    pub round: u64,
    /// The version of an `Accept`, or the read round of a `Confirm`. The latter is not sent.
    pub number: u64,
}

impl Subject {
    pub(super) fn create_vote(self, is_write: bool) -> Message {
        let Self { cell, epoch, round, number } = self;
        let body = if is_write {
            RegisterMessage::Accepted { round, version: number }
        } else {
            RegisterMessage::Confirmed { round, read_round: number }
        };
        Message::Register { cell, epoch, body }
    }
}

/// The fields that only an `Accept` has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Change {
    pub version_step: u8,
    /// `Idle`, `PendingWork`, `IdleWithErrors` or `DeferrableTimers`.
    pub status: ValueStatus,
    pub delta: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct BatchedRequest {
    pub subject: Subject,
    /// `None` for a `Confirm`.
    pub change: Option<Change>,
}

impl BatchedRequest {
    pub fn into_message(self) -> Message {
        let Subject { cell, epoch, round, number } = self.subject;
        let body = match self.change {
            None => RegisterMessage::Confirm { round, read_round: number },
            Some(Change { version_step, status, delta }) => RegisterMessage::Accept(Accept {
                round,
                version: number,
                base_ballot: None,
                version_step: version_step.into(),
                status,
                delta,
            }),
        };
        Message::Register { cell, epoch, body }
    }

    /// Completes an abbreviated subject from the `known` one of its cell.
    fn restore_subject(&mut self, known: Subject) {
        let number = self.change.as_ref().map_or(0, |change| {
            let bit_count = if change.version_step == 1 { 7 } else { 15 };
            restore_version(known.number, self.subject.number as u16, bit_count)
        });
        self.subject = Subject { number, ..known };
    }

    fn extend_checksum(&self, checksum: u64) -> u64 {
        let Subject { cell, epoch, round, number } = self.subject;
        let change_hash =
            self.change.as_ref().map_or(0, |change| xxh3_64_with_seed(&change.delta, number));
        xxh3_64([checksum, cell.0, epoch, round, change_hash].map(u64::to_le_bytes).as_flattened())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub(super) id: u64,
    checksum: u64,
    /// False in a batch of `Confirm`s.
    pub(crate) is_write: bool,
    is_abbreviated: bool,
    /// Bit `n` is set if `Accept` number `n` has the status `PendingWork`.
    pending_work_bits: u64,
    /// The same for `IdleWithErrors`. An `Accept` with neither bit is `Idle`, and one with both has
    /// `DeferrableTimers`.
    error_bits: u64,
    requests: Bytes,
}

impl Batch {
    /// Encodes the first of `requests`, which are all of one kind. Returns how many have fitted.
    pub(super) fn encode_requests(
        id: u64,
        requests: &[BatchedRequest],
        is_abbreviated: bool,
    ) -> (Self, usize) {
        let is_write = requests[0].change.is_some();
        let mut batch = Self { id, checksum: id, is_write, is_abbreviated, ..Self::default() };
        let mut output = Vec::with_capacity(MAX_BATCH_BYTES.min(80 * requests.len()) + 80);
        let (mut packer, mut request_count) = (DeltaPacker::default(), 0);
        for request in requests.iter().take(MAX_BATCH_REQUESTS) {
            let previous_length = output.len();
            encode_subject(request, is_abbreviated, &mut output);
            request.change.iter().for_each(|change| packer.pack_delta(&change.delta, &mut output));
            if output.len() > MAX_BATCH_BYTES && request_count > 0 {
                output.truncate(previous_length);
                break;
            }
            match request.change.as_ref().map(|change| &change.status) {
                Some(ValueStatus::PendingWork) => batch.pending_work_bits |= 1 << request_count,
                Some(ValueStatus::IdleWithErrors) => batch.error_bits |= 1 << request_count,
                Some(ValueStatus::DeferrableTimers) => {
                    batch.pending_work_bits |= 1 << request_count;
                    batch.error_bits |= 1 << request_count;
                }
                _ => {}
            }
            batch.checksum = request.extend_checksum(batch.checksum);
            request_count += 1;
        }
        (Self { requests: output.into(), ..batch }, request_count)
    }

    /// `find_subject` returns what this node has promised to the sender, with the accepted version.
    /// Returns `None` if that does not restore every request. `prefetch_subject` gets each prefix earlier.
    pub(super) fn decode_requests(
        &self,
        prefetch_subject: impl Fn(CellPrefix),
        find_subject: impl Fn(CellPrefix) -> Option<Subject>,
    ) -> Option<Vec<BatchedRequest>> {
        let input = &mut &self.requests[..];
        let (mut packer, mut requests) =
            (DeltaPacker::default(), Vec::with_capacity(TYPICAL_BATCH_REQUESTS));
        let (mut deltas, mut delta_ends) =
            (Vec::with_capacity(input.len() * 3 / 2), [0; MAX_BATCH_REQUESTS + 1]);
        while !input.is_empty() && requests.len() < MAX_BATCH_REQUESTS {
            let (subject, version_step) = self.decode_subject(input)?;
            let status = self.get_status(requests.len());
            let change = version_step.map(|version_step| Change {
                version_step,
                status,
                delta: Bytes::new(),
            });
            if self.is_write {
                packer.unpack_delta(input, &mut deltas).ok()?;
            }
            requests.push(BatchedRequest { subject, change });
            delta_ends[requests.len()] = deltas.len();
        }
        requests.iter().for_each(|request| prefetch_subject(get_cell_prefix(request.subject.cell)));
        for request in requests.iter_mut().filter(|_| self.is_abbreviated) {
            request.restore_subject(find_subject(get_cell_prefix(request.subject.cell))?);
        }
        let deltas = Bytes::from(deltas);
        for (index, change) in
            requests.iter_mut().flat_map(|request| &mut request.change).enumerate()
        {
            change.delta = deltas.slice(delta_ends[index]..delta_ends[index + 1]);
        }
        let checksum =
            requests.iter().fold(self.id, |checksum, request| request.extend_checksum(checksum));
        (checksum == self.checksum || is_mutation_active("ignore_batch_checksum"))
            .then_some(requests)
    }

    /// Returns the subject, and the version step of a write. An abbreviated subject has only the
    /// prefix of its cell and the low bits of its number.
    fn decode_subject(&self, input: &mut &[u8]) -> Option<(Subject, Option<u8>)> {
        let (cell, epoch, round) = if self.is_abbreviated {
            let prefix = CellPrefix::from_le_bytes(decode_next(input).ok()?);
            (CellId(u64::from(prefix) << CellPrefix::BITS), 0, 0)
        } else {
            decode_next(input).ok()?
        };
        let (number, version_step) = if !self.is_write {
            return Some((Subject { cell, epoch, round, number: 0 }, None));
        } else if !self.is_abbreviated {
            decode_next(input).ok()?
        } else if u16::from(*input.first()?) << 8 & HAS_VERSION_STEP == 0 {
            ((*input.split_off_first()?).into(), 1)
        } else {
            let (low_bits, step): (_, u8) = decode_next(input).ok()?;
            (u16::from_be_bytes(low_bits).into(), step)
        };
        Some((Subject { cell, epoch, round, number }, Some(version_step)))
    }

    fn get_status(&self, index: usize) -> ValueStatus {
        match (self.pending_work_bits >> index & 1, self.error_bits >> index & 1) {
            (0, 0) => ValueStatus::Idle,
            (0, _) => ValueStatus::IdleWithErrors,
            (_, 0) => ValueStatus::PendingWork,
            _ => ValueStatus::DeferrableTimers,
        }
    }
}

fn encode_subject(request: &BatchedRequest, is_abbreviated: bool, output: &mut Vec<u8>) {
    let Subject { cell, epoch, round, number } = request.subject;
    if is_abbreviated {
        output.extend_from_slice(&get_cell_prefix(cell).to_le_bytes());
    } else {
        encode_into(&(cell, epoch, round), output);
    }
    match request.change.as_ref().map(|change| change.version_step) {
        None => {}
        Some(step) if !is_abbreviated => encode_into(&(number, step), output),
        Some(1) => output.push(number as u8 & 0x7f),
        Some(step) => {
            encode_into(&((number as u16 | HAS_VERSION_STEP).to_be_bytes(), step), output)
        }
    }
}

/// Returns the version nearest to `known_version` that ends in `bit_count` bits of `low_bits`.
fn restore_version(known_version: u64, low_bits: u16, bit_count: u32) -> u64 {
    let shift = u64::BITS - bit_count;
    let difference = (u64::from(low_bits).wrapping_sub(known_version) << shift) as i64 >> shift;
    known_version.wrapping_add_signed(difference)
}
