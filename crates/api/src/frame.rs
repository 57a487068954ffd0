//! The frames of the binary client protocol. docs/binary-protocol.md specifies the format.
//!
//! A frame omits each field that equals the one in the previous frame of its direction, and a cell
//! name omits the prefix that it shares with the previous one. The state per connection is
//! therefore constant, whatever the number of cells.
//!
//! # Invariant
//!
//! Each direction of a connection has one codec at each end, and every encoded frame is decoded in
//! order. After a [`DecodeError`] the two states differ, so the connection must be closed.

use std::time::Duration;

use cellswarm_types::codec::{DecodeError, decode_next, encode, encode_into};
use cellswarm_types::{
    CellError, CellResult, ErrorCode, MAX_IDENTIFIER_BYTES, MAX_INSTANCE_NAME_BYTES,
    MAX_PAYLOAD_BYTES, MessageId, ReplicaId, Response, SenderId,
};

/// The value of the `Upgrade` header. It includes the format version.
pub const UPGRADE_PROTOCOL: &str = "cellswarm/1";
/// The length limit of a frame's content: the largest payload and its fields.
pub const MAX_FRAME_BYTES: usize = MAX_PAYLOAD_BYTES + 1024;
/// A node stops reading from a connection that has this many unanswered requests.
pub const MAX_IN_FLIGHT_REQUESTS: usize = 4096;

/// The length of the varint that encodes [`MAX_FRAME_BYTES`].
const MAX_LENGTH_PREFIX_BYTES: usize = 3;
const MAX_CELL_BYTES: usize = MAX_IDENTIFIER_BYTES + 1 + MAX_INSTANCE_NAME_BYTES;

const HAS_METHOD: u8 = 1;
const HAS_TIMEOUT: u8 = 1 << 1;
const HAS_SENDER: u8 = 1 << 2;
const HAS_SEQUENCE: u8 = 1 << 3;
const HAS_SINCE: u8 = 1 << 4;
const HAS_RETRY_WINDOW: u8 = 1 << 5;

const IS_ERROR: u8 = 1;
const IS_DUPLICATE: u8 = 1 << 1;
const HAS_HOST: u8 = 1 << 2;
const IS_REPEATED_OVERLOAD: u8 = 1 << 3;

/// A pause between two writes adds at most one part in this many to a call's latency.
const LATENCY_PER_WRITE_PAUSE: u32 = 8;
/// The resolution of timers, which on average expire half of it late.
const MIN_WRITE_PAUSE: Duration = Duration::from_millis(1);
const MAX_WRITE_PAUSE: Duration = Duration::from_millis(12);

/// Returns how long either end collects frames after a write, if the last call took `latency`.
/// A packet's headers cost as much as five small frames (journal/client-protocol.md).
pub fn compute_write_pause(latency: Duration) -> Option<Duration> {
    let pause = latency / LATENCY_PER_WRITE_PAUSE;
    (pause >= MIN_WRITE_PAUSE).then(|| pause.min(MAX_WRITE_PAUSE) - MIN_WRITE_PAUSE / 2)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestFrame<'a> {
    /// Chosen by the client and repeated in the response.
    pub tag: u32,
    /// `TYPE/NAME`, not yet validated.
    pub cell: &'a str,
    /// Empty to read only the cell's version.
    pub method: &'a str,
    pub timeout_ms: u64,
    pub message_id: Option<MessageId>,
    pub payload: &'a [u8],
}

/// Encodes or decodes the requests of one connection. The fields hold the previous values.
#[derive(Clone, Default)]
pub struct RequestCodec {
    cell: String,
    method: String,
    timeout_ms: u64,
    sender: SenderId,
}

impl RequestCodec {
    pub fn encode_frame(&mut self, request: &RequestFrame, output: &mut Vec<u8>) {
        let mut writer = FrameWriter::new(request.tag, output);
        let common_bytes = std::iter::zip(self.cell.bytes(), request.cell.bytes())
            .take_while(|(previous, current)| previous == current)
            .count();
        let (prefix, suffix) =
            request.cell.split_at(request.cell.floor_char_boundary(common_bytes));
        encode_into(&(prefix.len(), suffix), writer.output);
        request.cell.clone_into(&mut self.cell);
        if request.method != self.method {
            request.method.clone_into(&mut self.method);
            writer.write_field(HAS_METHOD, Some(request.method));
        }
        writer.write_if_changed(HAS_TIMEOUT, request.timeout_ms, &mut self.timeout_ms);
        if let Some(message_id) = request.message_id {
            writer.write_if_changed(HAS_SENDER, message_id.sender, &mut self.sender);
            writer.write_field(HAS_SEQUENCE, Some(message_id.sequence));
            writer.write_field(HAS_SINCE, message_id.since);
            writer.write_field(HAS_RETRY_WINDOW, message_id.retry_window);
        }
        writer.finish_frame(request.payload);
    }

    /// Decodes the first frame of `input` and advances past it. Returns `None` if it is incomplete.
    pub fn decode_frame<'a, 'input: 'a>(
        &'a mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<RequestFrame<'a>>, DecodeError> {
        let Some(mut reader) = FrameReader::split_frame(input)? else { return Ok(None) };
        let (prefix_bytes, suffix): (usize, &str) = decode_next(&mut reader.content)?;
        if !self.cell.is_char_boundary(prefix_bytes) || prefix_bytes + suffix.len() > MAX_CELL_BYTES
        {
            return Err(DecodeError("cell name"));
        }
        self.cell.truncate(prefix_bytes);
        self.cell.push_str(suffix);
        reader.read_if_changed(HAS_METHOD, &mut self.method)?;
        if self.method.len() > MAX_IDENTIFIER_BYTES {
            return Err(DecodeError("method name"));
        }
        reader.read_if_changed(HAS_TIMEOUT, &mut self.timeout_ms)?;
        reader.read_if_changed(HAS_SENDER, &mut self.sender)?;
        let sequence = reader.read_field(HAS_SEQUENCE)?;
        let since = reader.read_field(HAS_SINCE)?;
        let retry_window = reader.read_field(HAS_RETRY_WINDOW)?;
        let sender = self.sender;
        Ok(Some(RequestFrame {
            tag: reader.tag,
            cell: &self.cell,
            method: &self.method,
            timeout_ms: self.timeout_ms,
            message_id: sequence.map(|sequence| MessageId {
                since,
                retry_window,
                ..MessageId::new(sender, sequence)
            }),
            payload: reader.content,
        }))
    }
}

/// Encodes or decodes the responses of one connection.
#[derive(Default)]
pub struct ResponseCodec {
    host: ReplicaId,
    /// Repeats omit it, or a refusal would cost a full link as much as several replies.
    last_overload_error: Option<CellError>,
}

impl ResponseCodec {
    pub fn encode_frame(&mut self, tag: u32, result: &CellResult, output: &mut Vec<u8>) {
        let response = match result {
            Ok(response) => response,
            Err(error) => return self.encode_error(tag, error, output),
        };
        let mut writer = FrameWriter::new(tag, output);
        writer.write_field(IS_DUPLICATE, response.is_duplicate.then_some(()));
        writer.write_if_changed(HAS_HOST, response.host, &mut self.host);
        encode_into(&response.version, writer.output);
        writer.finish_frame(&response.body);
    }

    pub fn encode_error(&mut self, tag: u32, error: &CellError, output: &mut Vec<u8>) {
        let mut writer = FrameWriter::new(tag, output);
        let is_repeat = self.last_overload_error.as_ref() == Some(error);
        writer.write_field(IS_REPEATED_OVERLOAD, is_repeat.then_some(()));
        writer.write_field(IS_ERROR, (!is_repeat).then(|| self.record_error(error.clone())));
        writer.finish_frame(&[]);
    }

    /// Decodes the first frame of `input` and advances past it. Returns `None` if it is incomplete.
    pub fn decode_frame(
        &mut self,
        input: &mut &[u8],
    ) -> Result<Option<(u32, CellResult)>, DecodeError> {
        let Some(mut reader) = FrameReader::split_frame(input)? else { return Ok(None) };
        if let Some(error) = reader.read_field(IS_ERROR)? {
            return Ok(Some((reader.tag, Err(self.record_error(error)))));
        }
        if reader.flags & IS_REPEATED_OVERLOAD != 0 {
            let error = self.last_overload_error.clone().ok_or(DecodeError("repeated error"))?;
            return Ok(Some((reader.tag, Err(error))));
        }
        reader.read_if_changed(HAS_HOST, &mut self.host)?;
        let response = Response {
            version: decode_next(&mut reader.content)?,
            host: self.host,
            is_duplicate: reader.flags & IS_DUPLICATE != 0,
            reset_count: 0,
            body: reader.content.to_vec().into(),
        };
        Ok(Some((reader.tag, Ok(response))))
    }

    fn record_error(&mut self, error: CellError) -> CellError {
        if error.code == ErrorCode::Overloaded {
            self.last_overload_error = Some(error.clone());
        }
        error
    }
}

/// Appends one frame: its length, flags, tag, fields and payload.
struct FrameWriter<'a> {
    output: &'a mut Vec<u8>,
    start_offset: usize,
}

impl<'a> FrameWriter<'a> {
    fn new(tag: u32, output: &'a mut Vec<u8>) -> Self {
        let start_offset = output.len();
        let [length, flags] = [0_u8; 2];
        encode_into(&(length, flags, tag), output);
        Self { output, start_offset }
    }

    fn write_field(&mut self, flag: u8, value: Option<impl serde::Serialize>) {
        if let Some(value) = value {
            self.output[self.start_offset + 1] |= flag;
            encode_into(&value, self.output);
        }
    }

    fn write_if_changed<T>(&mut self, flag: u8, value: T, previous: &mut T)
    where
        T: serde::Serialize + PartialEq + Copy,
    {
        self.write_field(flag, (value != *previous).then_some(value));
        *previous = value;
    }

    fn finish_frame(self, payload: &[u8]) {
        let content_offset = self.start_offset + 1;
        let length = self.output.len() - content_offset + payload.len();
        match u8::try_from(length) {
            Ok(single_byte_varint @ ..0x80) => self.output[self.start_offset] = single_byte_varint,
            _ => drop(self.output.splice(self.start_offset..content_offset, encode(&length))),
        }
        self.output.extend_from_slice(payload);
    }
}

struct FrameReader<'a> {
    flags: u8,
    tag: u32,
    /// The part of the frame that has not been decoded.
    content: &'a [u8],
}

impl<'a> FrameReader<'a> {
    fn split_frame(input: &mut &'a [u8]) -> Result<Option<Self>, DecodeError> {
        let mut remainder = *input;
        let length = match decode_next::<usize>(&mut remainder) {
            Ok(length @ ..=MAX_FRAME_BYTES) => length,
            Err(_) if input.len() < MAX_LENGTH_PREFIX_BYTES => return Ok(None),
            _ => return Err(DecodeError("frame length")),
        };
        let Some(mut content) = remainder.split_off(..length) else { return Ok(None) };
        *input = remainder;
        let (flags, tag) = decode_next(&mut content)?;
        Ok(Some(Self { flags, tag, content }))
    }

    fn read_field<T: serde::Deserialize<'a>>(
        &mut self,
        flag: u8,
    ) -> Result<Option<T>, DecodeError> {
        (self.flags & flag != 0).then(|| decode_next(&mut self.content)).transpose()
    }

    fn read_if_changed<T>(&mut self, flag: u8, previous: &mut T) -> Result<(), DecodeError>
    where
        T: serde::Deserialize<'a>,
    {
        if let Some(value) = self.read_field(flag)? {
            *previous = value;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
