//! The wire format. [`decode_datagram`] and [`decode_frame`] are the entry points for fuzzing:
//! they never panic or allocate, whatever the input.
//!
//! ```text
//! data packet    session index (2) | counter, low bits (2) | ciphertext | tag (16)
//!   plaintext    watermark - initial watermark (varint) | frames
//!   frame        0 | FragmentHeader | data,  1 | Ack,  or  length + 2 (varint) | message
//! setup packet   SETUP_PREFIX (4) | SetupHeader | Noise message, if any
//! ```
//!
//! The prefix and the layouts of `Initiation` and `Refusal` are the same in every wire version,
//! because they carry the version check.

use cellswarm_types::codec::{DecodeError, decode_next, encode_into};
use cellswarm_types::{Priority, ReplicaId};
use serde::{Deserialize, Serialize};

/// The version of this format and of everything that it carries: the handshake payload, protocol,
/// gossip and runtime messages, and the requests and responses of peer services. Raise it if the
/// previous release would misread any of them. docs/installation.md has the rules.
pub const WIRE_VERSION: u16 = 6;
/// The UDP payload of an IPv6 packet at an MTU of 1500.
pub const MAX_DATAGRAM_BYTES: usize = 1452;
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Messages up to this length are best-effort. Longer ones are fragmented and retransmitted.
pub const MAX_UNFRAGMENTED_BYTES: usize = MAX_FRAMES_BYTES - MAX_MESSAGE_HEADER_BYTES;
pub const MAX_HANDSHAKE_PAYLOAD_BYTES: usize = 1280;

pub(crate) const DATA_HEADER_BYTES: usize = 4;
const TAG_BYTES: usize = 16;
const MAX_WATERMARK_BYTES: usize = 10;
const MAX_FRAGMENT_HEADER_BYTES: usize = 30;
pub(crate) const MAX_MESSAGE_HEADER_BYTES: usize = 2;
/// The capacity of one packet for frames.
pub(crate) const MAX_FRAMES_BYTES: usize =
    MAX_DATAGRAM_BYTES - DATA_HEADER_BYTES - MAX_WATERMARK_BYTES - TAG_BYTES;
pub(crate) const FRAGMENT_BYTES: usize = MAX_FRAMES_BYTES - MAX_FRAGMENT_HEADER_BYTES;
/// A foreground message up to this length is never deferred for the sake of the receiver's link.
const MAX_UNSCHEDULED_BYTES: usize = 3 * FRAGMENT_BYTES;

/// Session indexes have 15 bits, so that no data packet starts with `SETUP_PREFIX`.
pub(crate) const MAX_SESSION_INDEX: SessionIndex = 0x7fff;
const SETUP_PREFIX: &[u8] = b"\xffcsw";
const FRAGMENT_KIND: u16 = 0;
const ACK_KIND: u16 = 1;
const FIRST_MESSAGE_KIND: u16 = 2;

/// Identifies a session at the node that receives its packets.
pub type SessionIndex = u16;
/// A random number that the initiator chooses and the responder echoes.
pub type HandshakeId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetupHeader {
    Initiation {
        version: u16,
        id: HandshakeId,
    },
    /// If `version` equals the initiator's, the cause is the key.
    Refusal {
        version: u16,
        id: HandshakeId,
    },
    Response {
        id: HandshakeId,
    },
    /// `replica` could not decrypt a packet of session `index`, typically after a restart.
    Reset {
        replica: ReplicaId,
        index: SessionIndex,
    },
}

impl SetupHeader {
    /// Returns the start of a setup packet.
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = SETUP_PREFIX.to_vec();
        encode_into(self, &mut datagram);
        datagram
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataHeader {
    #[serde(with = "postcard::fixint::be")]
    pub index: SessionIndex,
    #[serde(with = "postcard::fixint::be")]
    pub truncated_counter: u16,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Datagram<'a> {
    Data(DataHeader),
    Setup(SetupHeader, &'a [u8]),
}

/// Decodes the unencrypted header of `datagram`.
pub fn decode_datagram(mut datagram: &[u8]) -> Result<Datagram<'_>, DecodeError> {
    if let Some(mut body) = datagram.strip_prefix(SETUP_PREFIX) {
        return Ok(Datagram::Setup(decode_next(&mut body)?, body));
    }
    let header: DataHeader = decode_next(&mut datagram)?;
    if header.index > MAX_SESSION_INDEX || datagram.len() <= TAG_BYTES {
        return Err(DecodeError("data packet"));
    }
    Ok(Datagram::Data(header))
}

/// The plaintext of both Noise messages.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub sender: ReplicaId,
    /// `None` in an exchange that only identifies the responder.
    pub offer: Option<SessionOffer>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SessionOffer {
    pub recipient: ReplicaId,
    pub index: SessionIndex,
    /// Changes when the sender has lost its transfer state for the recipient.
    pub incarnation: u64,
    pub initial_watermark: u64,
    pub payload: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Priority")]
enum WirePriority {
    Control,
    Live,
    Background,
}

/// `sequence` and `transfer_id` count per peer and priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentHeader {
    #[serde(with = "WirePriority")]
    pub priority: Priority,
    /// New for each transmission, so that an ack gives an unambiguous round-trip time.
    pub sequence: u64,
    pub transfer_id: u64,
    /// The sender has finished or abandoned all transfers below `transfer_id - oldest_offset`.
    pub oldest_offset: u8,
    pub message_bytes: u32,
    /// Data starts at index 1. Fragment 0 is empty and requests admission of the message.
    pub index: u16,
}

/// True if the receiver admits only a few such messages at a time.
pub(crate) fn needs_admission(priority: Priority, message_bytes: usize) -> bool {
    priority == Priority::Background || message_bytes > MAX_UNSCHEDULED_BYTES
}

impl FragmentHeader {
    /// Returns the fragment's byte range in its message.
    pub fn get_range(&self) -> std::ops::Range<usize> {
        let end = usize::from(self.index) * FRAGMENT_BYTES;
        end.saturating_sub(FRAGMENT_BYTES)..end.min(self.message_bytes as usize)
    }

    pub(crate) fn get_max_frame_bytes(&self) -> usize {
        MAX_FRAGMENT_HEADER_BYTES + self.get_range().len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    #[serde(with = "WirePriority")]
    pub priority: Priority,
    /// One above the highest sequence received.
    pub next_sequence: u64,
    /// Bit `n` is set if sequence `next_sequence - 1 - n` has not been stored.
    pub missing_bits: u64,
    /// The number of peers that share the receiver's window at this priority.
    pub sender_count: u16,
    pub deferral: Option<Deferral>,
}

/// The receiver cannot admit a transfer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    pub transfer_id: u64,
    pub retry_after_ms: u16,
}

impl Ack {
    pub(crate) fn contains(&self, sequence: u64) -> bool {
        let distance = self.next_sequence.checked_sub(sequence + 1);
        distance.is_some_and(|bit| bit < 64 && self.missing_bits >> bit & 1 == 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Message(&'a [u8]),
    Fragment(FragmentHeader, &'a [u8]),
    Ack(Ack),
}

impl Frame<'_> {
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        match self {
            Self::Message(message) => {
                encode_into(&(message.len() + usize::from(FIRST_MESSAGE_KIND)), output);
                output.extend_from_slice(message);
            }
            Self::Fragment(header, data) => {
                encode_into(&(FRAGMENT_KIND, header), output);
                output.extend_from_slice(data);
            }
            Self::Ack(ack) => encode_into(&(ACK_KIND, ack), output),
        }
    }
}

/// Decodes one frame from the start of `input`, and advances `input` past it.
pub fn decode_frame<'a>(input: &mut &'a [u8]) -> Result<Frame<'a>, DecodeError> {
    let frame = match decode_next(input)? {
        FRAGMENT_KIND => {
            let header: FragmentHeader = decode_next(input)?;
            let valid_lengths = header.get_range().start + 1..=MAX_MESSAGE_BYTES;
            input
                .split_off(..header.get_range().len())
                .filter(|_| valid_lengths.contains(&(header.message_bytes as usize)))
                .map(|data| Frame::Fragment(header, data))
        }
        ACK_KIND => Some(Frame::Ack(decode_next(input)?)),
        kind => input.split_off(..usize::from(kind - FIRST_MESSAGE_KIND)).map(Frame::Message),
    };
    frame.ok_or(DecodeError("frame"))
}
