//! The latest replies of a sender. They stay encoded, so that a new message only appends to them.

use bytes::Bytes;
use cellswarm_types::codec::{DecodeError, append_varint, decode_next, decode_varint, encode_into};
use cellswarm_types::{ErrorCode, Version};

use super::Answer;

pub(super) type PayloadHash = [u8; 4];

const MALFORMED_REPLY: DecodeError = DecodeError("stored reply");
/// Room for one more short reply.
const SPARE_BYTES: usize = 48;

/// Its encoding is that of postcard.
#[derive(Clone, Copy, Default)]
pub(super) struct StoredReply<'a> {
    pub sequence: u64,
    pub version: Version,
    pub payload_hash: PayloadHash,
    /// If set, `body` is the error message.
    pub error_code: Option<ErrorCode>,
    pub body: &'a [u8],
}

impl<'a> StoredReply<'a> {
    #[inline]
    pub fn decode_next(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let (sequence, version) = (decode_varint(input)?, decode_varint(input)?);
        let (&payload_hash, remainder) = input.split_first_chunk().ok_or(MALFORMED_REPLY)?;
        *input = remainder;
        let error_code = match remainder {
            [0, remainder @ ..] => {
                *input = remainder;
                None
            }
            _ => decode_next(input)?,
        };
        let length = usize::try_from(decode_varint(input)?).or(Err(MALFORMED_REPLY))?;
        let body = input.split_off(..length).ok_or(MALFORMED_REPLY)?;
        Ok(Self { sequence, version, payload_hash, error_code, body })
    }

    pub fn encode_into(&self, output: &mut Vec<u8>) {
        append_varint(self.sequence, output);
        append_varint(self.version, output);
        output.extend_from_slice(&self.payload_hash);
        encode_into(&self.error_code, output);
        append_varint(self.body.len() as u64, output);
        output.extend_from_slice(self.body);
    }

    /// Returns the length of the encoding.
    pub fn count_bytes(&self) -> usize {
        let numbers = [self.sequence, self.version, self.body.len() as u64];
        let varint_bytes: u32 =
            numbers.into_iter().map(|number| (number | 1).ilog2() / 7 + 1).sum();
        let error_bytes = 1 + usize::from(self.error_code.is_some());
        varint_bytes as usize + self.payload_hash.len() + error_bytes + self.body.len()
    }

    /// Returns the answer to a duplicate, and the hash that its payload must have.
    pub fn to_answer(self) -> (PayloadHash, Answer) {
        let result = match self.error_code {
            None => Ok(Bytes::copy_from_slice(self.body)),
            Some(code) => Err(code.with_message(String::from_utf8_lossy(self.body))),
        };
        (self.payload_hash, Answer { version: self.version, is_duplicate: true, result })
    }
}

/// In order of application.
#[derive(Default)]
pub(super) struct ReplyList {
    encoded_replies: Vec<u8>,
    summary: Summary,
}

#[derive(Default)]
struct Summary {
    count: usize,
    body_bytes: usize,
    /// The lowest and the highest sequence.
    sequence_bounds: Option<(u64, u64)>,
}

impl Summary {
    fn add_reply(&mut self, &StoredReply { sequence, body, .. }: &StoredReply) {
        let (lowest, highest) = self.sequence_bounds.unwrap_or((sequence, sequence));
        self.sequence_bounds = Some((lowest.min(sequence), highest.max(sequence)));
        self.count += 1;
        self.body_bytes += body.len();
    }
}

impl ReplyList {
    pub fn decode_next(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (count, start, mut summary) = (decode_varint(input)?, *input, Summary::default());
        for _ in 0..count {
            summary.add_reply(&StoredReply::decode_next(input)?);
        }
        let length = start.len() - input.len();
        let mut encoded_replies = Vec::with_capacity(length + SPARE_BYTES);
        encoded_replies.extend_from_slice(&start[..length]);
        Ok(Self { encoded_replies, summary })
    }

    pub fn encode_into(&self, output: &mut Vec<u8>) {
        append_varint(self.len() as u64, output);
        output.extend_from_slice(&self.encoded_replies);
    }

    pub fn len(&self) -> usize {
        self.summary.count
    }

    pub fn count_encoded_bytes(&self) -> usize {
        self.encoded_replies.len()
    }

    pub fn count_body_bytes(&self) -> usize {
        self.summary.body_bytes
    }

    pub fn get_highest_sequence(&self) -> Option<u64> {
        self.summary.sequence_bounds.map(|(_, highest)| highest)
    }

    pub fn iter(&self) -> impl Iterator<Item = StoredReply<'_>> {
        let mut input = &self.encoded_replies[..];
        std::iter::from_fn(move || StoredReply::decode_next(&mut input).ok())
    }

    pub fn find_reply(&self, sequence: u64) -> Option<StoredReply<'_>> {
        self.get_highest_sequence().filter(|&highest| sequence <= highest)?;
        self.iter().find(|reply| reply.sequence == sequence)
    }

    pub fn contains_sequence(&self, sequence: u64) -> bool {
        self.get_highest_sequence() == Some(sequence) || self.find_reply(sequence).is_some()
    }

    pub fn push_reply(&mut self, reply: StoredReply) {
        self.summary.add_reply(&reply);
        reply.encode_into(&mut self.encoded_replies);
    }

    /// Adds `reply` before those with later versions.
    pub fn insert_reply(&mut self, reply: StoredReply) {
        let mut later_input = &self.encoded_replies[..];
        for _ in self.iter().take_while(|other| other.version <= reply.version) {
            StoredReply::decode_next(&mut later_input).expect("the list is well-formed");
        }
        let offset = self.count_encoded_bytes() - later_input.len();
        let later_replies = self.encoded_replies.split_off(offset);
        self.push_reply(reply);
        self.encoded_replies.extend(later_replies);
    }

    pub fn remove_sequences_through(&mut self, low_watermark: u64) {
        if self.summary.sequence_bounds.is_some_and(|(lowest, _)| lowest <= low_watermark) {
            self.retain_replies(|_, reply| reply.sequence > low_watermark);
        }
    }

    /// `is_retained` gets each reply with its index.
    pub fn retain_replies(&mut self, mut is_retained: impl FnMut(usize, &StoredReply) -> bool) {
        let (bytes, mut read_offset, mut write_offset) = (&mut self.encoded_replies, 0, 0);
        for index in 0..std::mem::take(&mut self.summary).count {
            let mut input = &bytes[read_offset..];
            let reply = StoredReply::decode_next(&mut input).expect("the list is well-formed");
            let range = read_offset..bytes.len() - input.len();
            read_offset = range.end;
            if is_retained(index, &reply) {
                self.summary.add_reply(&reply);
                bytes.copy_within(range.clone(), write_offset);
                write_offset += range.len();
            }
        }
        bytes.truncate(write_offset);
    }
}
