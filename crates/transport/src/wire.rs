//! The wire format. [`decode_datagram`] and [`decode_frame`] are the entry points for fuzzing:
//! they never panic or allocate, whatever the input.
//!
//! ```text
//! data packet    session index (2) | counter, low bits (2) | ciphertext | tag (16)
//!   plaintext    watermark - initial watermark (varint) | frames
//!   frame        0 | FragmentHeader | data,  1 | Ack,  2 | Report,  3 | MtuProbe | padding,
//!                4 | MtuAck,  or  length + 5 (varint) | message
//! setup packet   SETUP_PREFIX (4) | SetupHeader | Noise message, if any
//! ```
//!
//! The prefix and the layouts of `Initiation` and `Refusal` are the same in every cluster version,
//! because they carry the version check.

use std::time::Duration;

use cellswarm_types::codec::{DecodeError, decode_next, encode_into};
use cellswarm_types::{Priority, ReplicaId};
use serde::{Deserialize, Serialize};

/// The UDP payload of an IPv6 packet at an MTU of 1500.
pub const MAX_DATAGRAM_BYTES: usize = 1452;
/// Every path must carry this much: the UDP payload of an IPv4 packet of 576 bytes.
pub const MIN_DATAGRAM_BYTES: usize = 548;
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Messages up to this length are best-effort, on a path that carries [`MAX_DATAGRAM_BYTES`].
/// Longer ones are fragmented and retransmitted.
pub const MAX_UNFRAGMENTED_BYTES: usize = MAX_FRAMES_BYTES - MAX_MESSAGE_HEADER_BYTES;
pub const MAX_HANDSHAKE_PAYLOAD_BYTES: usize = 1280;

pub(crate) const DATA_HEADER_BYTES: usize = 4;
pub(crate) const TAG_BYTES: usize = 16;
const MAX_WATERMARK_BYTES: usize = 10;
/// With a sequence and a transfer ID below 2^63.
pub(crate) const MAX_FRAGMENT_HEADER_BYTES: usize = 30;
pub(crate) const REPORT_BYTES: usize = 7;
pub(crate) const MTU_ACK_BYTES: usize = 5;
pub(crate) const MAX_MESSAGE_HEADER_BYTES: usize = 2;
pub(crate) const MAX_FRAMES_BYTES: usize = get_frame_capacity(MAX_DATAGRAM_BYTES);
const MIN_FRAGMENT_BYTES: usize = get_fragment_capacity(MIN_DATAGRAM_BYTES);
const MAX_FRAGMENT_BYTES: usize = get_fragment_capacity(MAX_DATAGRAM_BYTES);
/// A foreground message up to this length is never deferred for the sake of the receiver's link.
const MAX_UNSCHEDULED_BYTES: usize = 3 * MAX_FRAGMENT_BYTES;
/// The times of a [`Report`] wrap after 8.4 s.
pub(crate) const REPORT_TIME_UNIT_US: u64 = 128;
pub(crate) const BACKLOG_UNIT: Duration = Duration::from_millis(4);

/// Session indexes have 15 bits, so that no data packet starts with `SETUP_PREFIX`.
pub(crate) const MAX_SESSION_INDEX: SessionIndex = 0x7fff;
const SETUP_PREFIX: &[u8] = b"\xffcsw";
const FRAGMENT_KIND: u16 = 0;
const ACK_KIND: u16 = 1;
const REPORT_KIND: u16 = 2;
const MTU_PROBE_KIND: u16 = 3;
const MTU_ACK_KIND: u16 = 4;
const FIRST_MESSAGE_KIND: u16 = 5;

/// Returns how many bytes of frames always fit into a datagram of `datagram_bytes`.
pub(crate) const fn get_frame_capacity(datagram_bytes: usize) -> usize {
    datagram_bytes - DATA_HEADER_BYTES - MAX_WATERMARK_BYTES - TAG_BYTES
}

pub(crate) const fn get_fragment_capacity(datagram_bytes: usize) -> usize {
    get_frame_capacity(datagram_bytes) - MAX_FRAGMENT_HEADER_BYTES
}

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
    Probe,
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
    /// The length of each fragment but the last. If it falls, the transfer starts again.
    pub fragment_bytes: u16,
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
        let end = usize::from(self.index) * usize::from(self.fragment_bytes);
        end.saturating_sub(self.fragment_bytes.into())..end.min(self.message_bytes as usize)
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

/// What the sender has observed of the path. Times are in units of [`REPORT_TIME_UNIT_US`], and wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    #[serde(with = "postcard::fixint::be")]
    pub sent_at: u16,
    /// The arrival time of the receiver's last report minus its `sent_at`, or 0 if none is recent.
    #[serde(with = "postcard::fixint::be")]
    pub transit_time: u16,
    /// The wrapping count of the receiver's packets that did not arrive.
    pub lost_count: u8,
    /// How long messages wait for the sender's pacer, in units of [`BACKLOG_UNIT`].
    pub backlog: u8,
}

/// Requests an [`MtuAck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MtuProbe {
    pub id: u8,
    #[serde(with = "postcard::fixint::be")]
    pub padding_bytes: u16,
}

impl MtuProbe {
    pub(crate) const UNPADDED_BYTES: usize = 4;
}

/// The length of the longest datagram with the probe `probe_id`, or else of any recent datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MtuAck {
    pub probe_id: Option<u8>,
    pub datagram_bytes: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Message(&'a [u8]),
    Fragment(FragmentHeader, &'a [u8]),
    Ack(Ack),
    Report(Report),
    MtuProbe(MtuProbe),
    MtuAck(MtuAck),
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
            Self::Report(report) => encode_into(&(REPORT_KIND, report), output),
            Self::MtuProbe(probe) => {
                encode_into(&(MTU_PROBE_KIND, probe), output);
                output.resize(output.len() + usize::from(probe.padding_bytes), 0);
            }
            Self::MtuAck(ack) => encode_into(&(MTU_ACK_KIND, ack), output),
        }
    }
}

/// Decodes one frame from the start of `input`, and advances `input` past it.
pub fn decode_frame<'a>(input: &mut &'a [u8]) -> Result<Frame<'a>, DecodeError> {
    let frame = match decode_next(input)? {
        FRAGMENT_KIND => {
            let header: FragmentHeader = decode_next(input)?;
            let valid_lengths = header.get_range().start + 1..=MAX_MESSAGE_BYTES;
            let valid_fragment_lengths = MIN_FRAGMENT_BYTES..=MAX_FRAGMENT_BYTES;
            input
                .split_off(..header.get_range().len())
                .filter(|_| valid_lengths.contains(&(header.message_bytes as usize)))
                .filter(|_| valid_fragment_lengths.contains(&header.fragment_bytes.into()))
                .map(|data| Frame::Fragment(header, data))
        }
        ACK_KIND => Some(Frame::Ack(decode_next(input)?)),
        REPORT_KIND => Some(Frame::Report(decode_next(input)?)),
        MTU_PROBE_KIND => {
            let probe: MtuProbe = decode_next(input)?;
            input.split_off(..usize::from(probe.padding_bytes)).map(|_| Frame::MtuProbe(probe))
        }
        MTU_ACK_KIND => Some(Frame::MtuAck(decode_next(input)?)),
        kind => input.split_off(..usize::from(kind - FIRST_MESSAGE_KIND)).map(Frame::Message),
    };
    frame.ok_or(DecodeError("frame"))
}
