//! A WebSocket connection as the byte stream that MQTT needs (MQTT 5, section 6).

mod decoder;

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cellswarm_mqtt::ByteStream;
use decoder::FrameDecoder;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use crate::listener::ClientStream;

/// Bounds the copy of a write, which the charge of an HTTP connection covers.
const MAX_FRAME_BYTES: usize = 8 << 10;

pub struct WebSocketStream {
    stream: ClientStream,
    decoder: FrameDecoder,
    /// The rest of at most one frame.
    unsent: Vec<u8>,
    /// True from the arrival of a ping until its pong is flushed.
    owes_pong: bool,
    has_sent_close: bool,
}

impl WebSocketStream {
    pub fn new(stream: ClientStream) -> Self {
        let (decoder, unsent, owes_pong, has_sent_close) = Default::default();
        Self { stream, decoder, unsent, owes_pong, has_sent_close }
    }

    fn queue_frame(&mut self, opcode: OpCode, payload: &[u8]) {
        let header = FrameHeader { opcode, ..FrameHeader::default() };
        self.unsent.reserve_exact(header.len(payload.len() as u64) + payload.len());
        header.format(payload.len() as u64, &mut self.unsent).expect("a Vec accepts every write");
        self.unsent.extend_from_slice(payload);
    }

    /// Writes the queued frame, and then the pong of the latest ping.
    fn poll_drain(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            while !self.unsent.is_empty() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written_bytes => drop(self.unsent.drain(..written_bytes)),
                }
            }
            self.unsent = Vec::new();
            match self.decoder.ping.take().filter(|_| !self.has_sent_close) {
                Some(payload) => self.queue_frame(OpCode::Control(Control::Pong), &payload),
                None => return Poll::Ready(Ok(())),
            }
        }
    }
}

impl AsyncRead for WebSocketStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        while self.decoder.close_code.is_none() && buffer.filled().len() == start {
            self.owes_pong |= self.decoder.ping.is_some();
            self.owes_pong = self.owes_pong && self.as_mut().poll_flush(context).is_pending();
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            if buffer.filled().len() == start {
                break;
            }
            let length = self.decoder.decode_in_place(&mut buffer.filled_mut()[start..]);
            buffer.set_filled(start + length);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WebSocketStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.has_sent_close {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        ready!(self.poll_drain(context))?;
        let length = buffer.len().min(MAX_FRAME_BYTES);
        self.queue_frame(OpCode::Data(Data::Binary), &buffer[..length]);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(context))?;
        if !std::mem::replace(&mut self.has_sent_close, true) {
            let code = u16::from(self.decoder.close_code.unwrap_or(CloseCode::Normal));
            self.queue_frame(OpCode::Control(Control::Close), &code.to_be_bytes());
            ready!(self.poll_drain(context))?;
        }
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl ByteStream for WebSocketStream {
    fn get_input_age(&self) -> Duration {
        self.stream.get_input_age()
    }

    fn get_max_input_age(&self, is_last_byte: bool) -> Duration {
        self.stream.get_max_input_age(is_last_byte && self.decoder.has_ended_with_data)
    }

    fn record_read_pause(&mut self) {
        self.stream.record_read_pause();
    }

    fn record_authentication(&self) {
        self.stream.record_authentication();
    }
}
