//! Turns a client's WebSocket frames (RFC 6455, section 5) into the bytes of their binary messages.
//!
//! # Invariant
//!
//! No data frame is buffered, so a frame of any length needs no memory here. The MQTT reader then
//! applies its own limits and back-pressure, as it does over TCP.

use std::io::Cursor;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

const MAX_HEADER_BYTES: usize = 14;
const MAX_CONTROL_PAYLOAD_BYTES: u64 = 125;

struct Frame {
    opcode: OpCode,
    /// Rotated, so that it starts with the mask of the next byte.
    mask: [u8; 4],
    remaining_bytes: u64,
}

#[derive(Default)]
pub struct FrameDecoder {
    /// `None` between frames.
    frame: Option<Frame>,
    /// An incomplete header, or the payload of a control frame.
    partial: Vec<u8>,
    expects_continuation: bool,
    /// True if the last byte of the latest input was a byte of a message.
    pub has_ended_with_data: bool,
    /// The payload of the latest ping that has no pong yet.
    pub ping: Option<Vec<u8>>,
    /// Set by a close frame or a violation. All later input is ignored.
    pub close_code: Option<CloseCode>,
}

fn apply_mask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, remainder) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    remainder.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

impl FrameDecoder {
    /// Moves the message bytes in `input` to its start, and returns their number.
    pub fn decode_in_place(&mut self, input: &mut [u8]) -> usize {
        let (mut position, mut output_bytes) = (0, 0);
        self.has_ended_with_data = false;
        while self.close_code.is_none() {
            let Some(frame) = &mut self.frame else {
                if position == input.len() {
                    break;
                }
                position += self.read_header(&input[position..]);
                continue;
            };
            let length = frame.remaining_bytes.min((input.len() - position) as u64) as usize;
            let payload = position..position + length;
            apply_mask(&mut input[payload.clone()], frame.mask);
            frame.mask.rotate_left(length % 4);
            frame.remaining_bytes -= length as u64;
            position += length;
            if matches!(frame.opcode, OpCode::Data(_)) {
                input.copy_within(payload, output_bytes);
                output_bytes += length;
                self.has_ended_with_data = length > 0 && position == input.len();
            } else {
                self.partial.extend_from_slice(&input[payload]);
            }
            if frame.remaining_bytes > 0 {
                break;
            }
            match frame.opcode {
                OpCode::Control(Control::Ping) => self.ping = Some(self.partial.clone()),
                OpCode::Control(Control::Close) => self.close_code = Some(CloseCode::Normal),
                _ => {}
            }
            self.partial.clear();
            self.frame = None;
        }
        output_bytes
    }

    /// Returns the number of consumed bytes.
    fn read_header(&mut self, input: &[u8]) -> usize {
        let previous_bytes = self.partial.len();
        self.partial.extend(input.iter().take(MAX_HEADER_BYTES - previous_bytes));
        let mut cursor = Cursor::new(&self.partial);
        let result = FrameHeader::parse(&mut cursor);
        let header_bytes = cursor.position() as usize;
        match result {
            Ok(None) => return input.len(),
            Ok(Some((header, length))) => self.close_code = self.start_frame(header, length).err(),
            Err(_) => self.close_code = Some(CloseCode::Protocol),
        }
        self.partial.clear();
        header_bytes.saturating_sub(previous_bytes)
    }

    fn start_frame(&mut self, header: FrameHeader, length: u64) -> Result<(), CloseCode> {
        let FrameHeader { is_final, rsv1, rsv2, rsv3, opcode, mask } = header;
        let is_valid = match opcode {
            // MQTT-6.0.0-1
            OpCode::Data(Data::Text) => return Err(CloseCode::Unsupported),
            OpCode::Data(kind) => {
                std::mem::replace(&mut self.expects_continuation, !is_final)
                    == (kind == Data::Continue)
            }
            OpCode::Control(_) => is_final && length <= MAX_CONTROL_PAYLOAD_BYTES,
        };
        let mask =
            mask.filter(|_| is_valid && !(rsv1 || rsv2 || rsv3)).ok_or(CloseCode::Protocol)?;
        self.frame = Some(Frame { opcode, mask, remaining_bytes: length });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tungstenite::protocol::frame::Frame as OwnedFrame;

    use super::*;

    fn encode_frame(opcode: OpCode, is_final: bool, payload: &[u8]) -> Vec<u8> {
        let header =
            FrameHeader { is_final, opcode, mask: Some([1, 2, 3, 4]), ..Default::default() };
        let mut bytes = Vec::new();
        OwnedFrame::from_payload(header, payload.to_vec().into()).format(&mut bytes).unwrap();
        bytes
    }

    fn decode_chunks(mut input: Vec<u8>, chunk_bytes: usize) -> (Vec<u8>, FrameDecoder) {
        let (mut decoder, mut output) = (FrameDecoder::default(), Vec::new());
        for chunk in input.chunks_mut(chunk_bytes) {
            let length = decoder.decode_in_place(chunk);
            output.extend_from_slice(&chunk[..length]);
        }
        (output, decoder)
    }

    #[test]
    fn decodes_fragments_and_control_frames_at_every_read_size() {
        let long_payload = Vec::from_iter((0..70_000).map(|index| index as u8));
        let input = [
            encode_frame(OpCode::Data(Data::Binary), false, b"abcde"),
            encode_frame(OpCode::Control(Control::Ping), true, b"ping"),
            encode_frame(OpCode::Data(Data::Continue), false, b""),
            encode_frame(OpCode::Data(Data::Continue), true, &long_payload[..300]),
            encode_frame(OpCode::Data(Data::Binary), true, &long_payload),
            encode_frame(OpCode::Control(Control::Close), true, b""),
            encode_frame(OpCode::Data(Data::Binary), true, b"ignored"),
        ];
        for chunk_bytes in (1..40).chain([4096, 1 << 20]) {
            let (output, decoder) = decode_chunks(input.concat(), chunk_bytes);
            assert_eq!(output, [b"abcde", &long_payload[..300], &long_payload].concat());
            assert_eq!(decoder.ping.as_deref(), Some(&b"ping"[..]));
            assert_eq!(decoder.close_code, Some(CloseCode::Normal));
        }
    }

    #[test]
    fn closes_at_a_violation() {
        let fragment = encode_frame(OpCode::Data(Data::Binary), false, b"");
        for (input, code) in [
            (encode_frame(OpCode::Data(Data::Text), true, b"a"), CloseCode::Unsupported),
            (encode_frame(OpCode::Data(Data::Continue), true, b"a"), CloseCode::Protocol),
            (encode_frame(OpCode::Data(Data::Reserved(3)), true, b"a"), CloseCode::Protocol),
            (encode_frame(OpCode::Control(Control::Ping), false, b"a"), CloseCode::Protocol),
            (encode_frame(OpCode::Control(Control::Ping), true, &[0; 126]), CloseCode::Protocol),
            (fragment.repeat(2), CloseCode::Protocol),
            (b"\x82\x01a".to_vec(), CloseCode::Protocol),
            (b"\xc2\x81\0\0\0\0a".to_vec(), CloseCode::Protocol),
        ] {
            let (output, decoder) = decode_chunks(input, 3);
            assert_eq!((output, decoder.close_code), (Vec::new(), Some(code)));
        }
    }
}
