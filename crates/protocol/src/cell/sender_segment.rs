//! The encoding of a *segment* of the [sender log](super::sender_log).
//!
//! ```text
//! segment  time in seconds | records
//! record   slot, has window (1 bit), continues (1 bit) | sequence | [retry window] | [message]
//! message  version step | payload hash | length | patch of the previous body
//! ```
//!
//! A record that *continues* is the second ID of the previous record's message.

use cellswarm_types::Version;
use cellswarm_types::codec::{DecodeError, append_varint, decode_varint};
use cellswarm_types::patch::{apply_patch, create_patch_into};

use super::reply_list::PayloadHash;

const MALFORMED_SEGMENT: DecodeError = DecodeError("segment of the sender log");
const CONTINUES_BIT: u64 = 1;
const WINDOW_BIT: u64 = 2;
const FLAG_COUNT: u32 = 2;
/// Leaves room for one more record in a leaf of a table.
const FULL_SEGMENT_BYTES: usize = 960;

/// One ID of a message that has succeeded.
#[derive(Clone, Copy, Default)]
pub(super) struct SenderLogRecord {
    pub slot: u16,
    /// The sequence minus the base of the slot, wrapping around.
    pub sequence_offset: u64,
    pub retry_window: Option<u64>,
    pub version: Version,
    pub payload_hash: PayloadHash,
}

#[derive(Default)]
pub(super) struct SegmentWriter {
    pub bytes: Vec<u8>,
    time_s: u64,
    previous_record: SenderLogRecord,
    previous_body: Vec<u8>,
    patch: Vec<u8>,
}

impl SegmentWriter {
    /// True if a record at `time_s` may join the open segment.
    pub fn has_capacity(&self, time_s: u64) -> bool {
        (1..FULL_SEGMENT_BYTES).contains(&self.bytes.len()) && self.time_s == time_s
    }

    pub fn start_segment(&mut self, time_s: u64) {
        (self.time_s, self.previous_record) = (time_s, SenderLogRecord::default());
        self.previous_body.clear();
        self.bytes.clear();
        append_varint(time_s, &mut self.bytes);
    }

    /// Without a `body`, the record gets an arbitrary one.
    pub fn append_record(&mut self, record: SenderLogRecord, body: Option<&[u8]>) {
        let (previous, output) =
            (std::mem::replace(&mut self.previous_record, record), &mut self.bytes);
        let continues = body.is_none()
            && (record.version, record.payload_hash) == (previous.version, previous.payload_hash);
        let flags = u64::from(continues) * CONTINUES_BIT
            + u64::from(record.retry_window.is_some()) * WINDOW_BIT;
        append_varint(u64::from(record.slot) << FLAG_COUNT | flags, output);
        append_varint(record.sequence_offset, output);
        record.retry_window.inspect(|&window| append_varint(window, output));
        if continues {
            return;
        }
        append_varint(record.version.wrapping_sub(previous.version), output);
        output.extend_from_slice(&record.payload_hash);
        self.patch.clear();
        if let Some(body) = body.filter(|&body| body != self.previous_body) {
            create_patch_into(&self.previous_body, body, &mut self.patch);
            body.clone_into(&mut self.previous_body);
        }
        append_varint(self.patch.len() as u64, output);
        output.extend_from_slice(&self.patch);
    }
}

/// An iterator over the records of a segment, which ends at a malformed one.
#[derive(Clone, Default)]
pub(super) struct Segment<'a> {
    pub time_s: u64,
    input: &'a [u8],
    previous_record: SenderLogRecord,
}

impl<'a> Segment<'a> {
    pub fn new(mut input: &'a [u8]) -> Self {
        Self { time_s: decode_varint(&mut input).unwrap_or(0), input, ..Self::default() }
    }

    /// Returns the reply of the record at `index`, or `None` if a record up to it is malformed.
    pub fn restore_body(mut self, index: usize) -> Option<Vec<u8>> {
        (0..=index).try_fold(Vec::new(), |body, _| match self.decode_record().ok()? {
            (_, []) => Some(body),
            (_, patch) => apply_patch(&body, patch).ok(),
        })
    }

    pub fn is_valid(&self) -> bool {
        let mut records = self.clone();
        let last_index = records.by_ref().count().checked_sub(1);
        records.input.is_empty()
            && last_index.and_then(|index| self.clone().restore_body(index)).is_some()
    }

    /// Returns the record and its patch. Consumes nothing after an error.
    #[inline]
    fn decode_record(&mut self) -> Result<(SenderLogRecord, &'a [u8]), DecodeError> {
        let (mut input, mut record, mut patch) = (self.input, self.previous_record, &[][..]);
        let header = decode_varint(&mut input)?;
        record.slot = u16::try_from(header >> FLAG_COUNT).or(Err(MALFORMED_SEGMENT))?;
        record.sequence_offset = decode_varint(&mut input)?;
        record.retry_window =
            (header & WINDOW_BIT != 0).then(|| decode_varint(&mut input)).transpose()?;
        if header & CONTINUES_BIT == 0 {
            record.version = record.version.wrapping_add(decode_varint(&mut input)?);
            (record.payload_hash, input) = input
                .split_first_chunk()
                .map(|(&hash, remainder)| (hash, remainder))
                .ok_or(MALFORMED_SEGMENT)?;
            let length = usize::try_from(decode_varint(&mut input)?).or(Err(MALFORMED_SEGMENT))?;
            patch = input.split_off(..length).ok_or(MALFORMED_SEGMENT)?;
        }
        (self.input, self.previous_record) = (input, record);
        Ok((record, patch))
    }
}

impl Iterator for Segment<'_> {
    type Item = SenderLogRecord;

    #[inline]
    fn next(&mut self) -> Option<SenderLogRecord> {
        self.decode_record().ok().map(|(record, _)| record)
    }
}
