//! Reads and writes packets. The other modules see only MQTT 5.
//!
//! # Invariant
//!
//! A packet's body is buffered only after the caller has seen its header and asked for it, so the
//! caller can reserve memory or apply back-pressure. An idle connection keeps only small buffers.

mod close_reason;
mod version_3;
mod zero_expiry;

use std::future::poll_fn;
use std::num::NonZeroU16;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use cellswarm_node::is_memory_exhausted;
pub use close_reason::CloseReason;
use rmqtt_codec::error::DecodeError;
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v3;
use rmqtt_codec::v5::{self, Connect, Packet};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio_util::codec::{Decoder, Encoder};
use tokio_util::io::poll_read_buf;
use version_3::{downgrade_packet, has_reserved_options, upgrade_packet};
use zero_expiry::replace_zero_expiry;

/// Fits a payload of 64 KiB with its topic and properties.
pub const MAX_PACKET_BYTES: usize = 65 << 10;
/// Bounds the memory of an unauthenticated connection, and the size of a stored will.
const MAX_CONNECT_BYTES: usize = 8 << 10;
/// The part of an oversized PUBLISH that is kept, to find its topic and packet ID.
const OVERSIZED_PREFIX_BYTES: usize = 2 << 10;
const IDLE_BUFFER_BYTES: usize = 256;
const BULK_READ_BYTES: usize = 4 << 10;
const MAX_UNSENT_BYTES: usize = 4 << 10;
const CONNECT_FIRST_BYTE: u8 = 0x10;
const PUBLISH_TYPE: u8 = 3;
const DUP_FLAG: u8 = 0x08;
const SUBSCRIBE_TYPE: u8 = 8;
const UNSUBSCRIBE_TYPE: u8 = 10;
/// A Mosquitto bridge sets this bit of the protocol level to identify itself.
const BRIDGE_FLAG: u8 = 0x80;

pub trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    /// Returns the time since the kernel last received data, or zero if that is unknown.
    fn get_input_age(&self) -> Duration;

    /// Returns an upper bound of the age of a byte of the latest read, or of its last byte.
    fn get_max_input_age(&self, is_last_byte: bool) -> Duration;

    /// Input that arrives from now on may wait, although the latest read was pending.
    fn record_read_pause(&mut self) {}

    /// Until this call, the listener may cancel the connection's task.
    fn record_authentication(&self) {}
}

impl ByteStream for tokio::io::Empty {
    fn get_input_age(&self) -> Duration {
        Duration::ZERO
    }

    fn get_max_input_age(&self, _: bool) -> Duration {
        Duration::ZERO
    }
}

#[derive(Clone, Copy)]
pub struct FixedHeader {
    first_byte: u8,
    header_bytes: usize,
    /// Includes the header.
    pub packet_bytes: usize,
}

impl FixedHeader {
    /// Returns `None` if `bytes` ends within the header.
    fn parse(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        let Some((&first_byte, remainder)) = bytes.split_first() else { return Ok(None) };
        Ok(parse_length(remainder)?.map(|(length_bytes, body_bytes)| {
            let header_bytes = 1 + length_bytes;
            Self { first_byte, header_bytes, packet_bytes: header_bytes + body_bytes }
        }))
    }

    pub fn is_publish(self) -> bool {
        self.first_byte >> 4 == PUBLISH_TYPE
    }

    pub fn is_subscription_change(self) -> bool {
        matches!(self.first_byte >> 4, SUBSCRIBE_TYPE | UNSUBSCRIBE_TYPE)
    }

    pub fn is_unsubscribe(self) -> bool {
        self.first_byte >> 4 == UNSUBSCRIBE_TYPE
    }

    pub fn is_oversized(self) -> bool {
        self.packet_bytes > MAX_PACKET_BYTES
    }

    /// Returns the bytes that [`PacketStream::poll_packet`] buffers for this packet.
    pub fn count_buffered_bytes(self) -> usize {
        if self.is_oversized() { OVERSIZED_PREFIX_BYTES } else { self.packet_bytes }
    }

    fn check_size(self, max_bytes: usize) -> Result<(), DecodeError> {
        if self.packet_bytes <= max_bytes {
            return Ok(());
        }
        Err(DecodeError::MaxSizeExceeded { size: self.packet_bytes as u32, max: max_bytes as u32 })
    }
}

/// Returns the size and the value of the variable-length integer that starts `bytes`, or `None` if
/// `bytes` ends within it.
fn parse_length(bytes: &[u8]) -> Result<Option<(usize, usize)>, DecodeError> {
    let mut length = 0;
    for index in 0..4 {
        let Some(&byte) = bytes.get(index) else { return Ok(None) };
        length |= usize::from(byte & 0x7f) << (7 * index);
        if byte & 0x80 == 0 {
            return Ok(Some((index + 1, length)));
        }
    }
    Err(DecodeError::InvalidLength)
}

enum Codec {
    Version3(v3::Codec),
    Version5(v5::Codec),
}

/// An I/O error counts as the end of the stream. After a failed write, reading continues, because
/// the client may have sent publishes and DISCONNECT before it closed its socket.
pub struct PacketStream {
    stream: Box<dyn ByteStream>,
    codec: Codec,
    is_bridge: bool,
    /// The client's Maximum Packet Size.
    max_packet_bytes: usize,
    received: BytesMut,
    /// The bytes of the current oversized packet that were removed from `received`.
    discarded_bytes: usize,
    was_last_read_full: bool,
    unsent: BytesMut,
    needs_flush: bool,
    has_write_failed: bool,
}

impl PacketStream {
    pub fn new(stream: impl ByteStream) -> Self {
        Self {
            stream: Box::new(stream),
            codec: Codec::Version3(v3::Codec::default()),
            is_bridge: false,
            max_packet_bytes: usize::MAX,
            received: BytesMut::new(),
            discarded_bytes: 0,
            was_last_read_full: false,
            unsent: BytesMut::new(),
            needs_flush: false,
            has_write_failed: false,
        }
    }

    pub fn is_version_5(&self) -> bool {
        matches!(self.codec, Codec::Version5(_))
    }

    pub fn is_bridge(&self) -> bool {
        self.is_bridge
    }

    pub fn record_authentication(&self) {
        self.stream.record_authentication();
    }

    pub fn get_input_age(&self) -> Duration {
        self.stream.get_input_age()
    }

    /// Returns an upper bound of the time since the latest decoded packet reached the socket.
    pub fn get_max_packet_age(&self) -> Duration {
        self.stream.get_max_input_age(self.received.is_empty())
    }

    /// Call it before a wait in which no packet is read.
    pub fn record_read_pause(&mut self) {
        self.stream.record_read_pause();
    }

    pub fn has_write_failed(&self) -> bool {
        self.has_write_failed
    }

    /// Reads the first packet, which selects the protocol version. Returns `None` at the end of
    /// the stream, as the other `poll_` methods do.
    pub fn poll_connect(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Option<Box<Connect>>, DecodeError>> {
        let Some(header) = ready!(self.poll_header(context))? else { return Ok(None).into() };
        if header.first_byte != CONNECT_FIRST_BYTE {
            return Err(DecodeError::UnsupportedPacketType).into();
        }
        if !ready!(self.poll_fill(context, header.packet_bytes.min(MAX_CONNECT_BYTES))) {
            return Ok(None).into();
        }
        let ([0, 4, b'M', b'Q', b'T', b'T', level, ..]
        | [0, 6, b'M', b'Q', b'I', b's', b'd', b'p', level, ..]) =
            &mut self.received[header.header_bytes..]
        else {
            return Err(DecodeError::InvalidProtocol).into();
        };
        self.is_bridge = *level & BRIDGE_FLAG != 0;
        *level &= !BRIDGE_FLAG;
        if *level == 5 {
            self.codec = Codec::Version5(v5::Codec::default());
        }
        header.check_size(MAX_CONNECT_BYTES)?;
        let Packet::Connect(connect) = self.decode_packet(header)? else {
            return Err(DecodeError::UnsupportedPacketType).into();
        };
        if let (Codec::Version5(codec), Some(size)) = (&mut self.codec, connect.max_packet_size) {
            codec.set_max_outbound_size(size.get());
            self.max_packet_bytes = size.get() as usize;
        }
        Ok(Some(connect)).into()
    }

    /// Returns the header of the next packet without consuming it.
    pub fn poll_header(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Option<FixedHeader>, DecodeError>> {
        loop {
            let header = FixedHeader::parse(&self.received)?;
            if header.is_some() || !ready!(self.poll_fill(context, self.received.len() + 1)) {
                return Ok(header).into();
            }
        }
    }

    /// Reads the packet of `header`. The payload of a PUBLISH is discarded as it arrives if it is
    /// oversized, or if it is large and `skips_payload`.
    pub fn poll_packet(
        &mut self,
        context: &mut Context,
        header: FixedHeader,
        skips_payload: bool,
    ) -> Poll<Result<Option<Packet>, DecodeError>> {
        let is_skipped = skips_payload && header.packet_bytes > OVERSIZED_PREFIX_BYTES;
        if (header.is_oversized() || is_skipped) && header.is_publish() {
            return self.poll_oversized_publish(context, header);
        }
        header.check_size(MAX_PACKET_BYTES)?;
        let is_complete = ready!(self.poll_fill(context, header.packet_bytes));
        is_complete.then(|| self.decode_packet(header)).transpose().into()
    }

    /// True if the client has already closed the connection without a final DISCONNECT.
    pub async fn is_abandoned(&mut self) -> bool {
        const DISCONNECTS: [&[u8]; 3] = [b"\xe0\0", b"\xe0\x01\0", b"\xe0\x02\0\0"];
        // The runtime learns that a new socket is closed only when it next polls for I/O.
        tokio::task::yield_now().await;
        let is_open =
            poll_fn(|context| Poll::Ready(self.poll_fill(context, MAX_CONNECT_BYTES))).await;
        self.record_read_pause();
        is_open == Poll::Ready(false)
            && !DISCONNECTS.iter().any(|packet| self.received.ends_with(packet))
    }

    /// Returns false if the client's version or maximum packet size does not permit `packet`,
    /// which MQTT-3.1.2-25 then requires the server to discard.
    pub fn queue_packet(&mut self, packet: impl Into<Packet>) -> bool {
        self.needs_flush = true;
        match (&mut self.codec, packet.into()) {
            (Codec::Version5(_), Packet::Publish(publish))
                if self.max_packet_bytes < usize::MAX =>
            {
                self.queue_limited_publish(*publish)
            }
            (Codec::Version5(codec), packet) => codec.encode(packet, &mut self.unsent).is_ok(),
            (Codec::Version3(codec), packet) => downgrade_packet(packet)
                .is_some_and(|packet| codec.encode(packet, &mut self.unsent).is_ok()),
        }
    }

    /// Omits user properties, from the first on, until `publish` fits. The codec's own limit would
    /// also refuse a packet that fits only with a short fixed header.
    fn queue_limited_publish(&mut self, mut publish: Publish) -> bool {
        let start = self.unsent.len();
        while v5::Codec::default().encode(publish.clone().into(), &mut self.unsent).is_err()
            || self.unsent.len() - start > self.max_packet_bytes
        {
            self.unsent.truncate(start);
            match publish.properties.as_mut().map(|properties| &mut properties.user_properties) {
                Some(properties) if !properties.is_empty() => _ = properties.remove(0),
                _ => return false,
            }
        }
        true
    }

    /// True if no part of a packet is buffered in either direction.
    pub fn is_idle(&self) -> bool {
        self.received.is_empty() && !self.needs_flush
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// False if the caller must queue no further publish until [`Self::poll_flush`] advances.
    pub fn has_write_capacity(&self) -> bool {
        self.unsent.len() < MAX_UNSENT_BYTES
    }

    /// False if the caller must read no further packet, because the client reads no responses.
    pub fn has_response_capacity(&self) -> bool {
        self.unsent.len() < MAX_PACKET_BYTES + 2 * MAX_UNSENT_BYTES
    }

    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<()> {
        if !self.needs_flush {
            return Poll::Ready(());
        }
        while !self.unsent.is_empty() {
            // A vectored write would pass through the kernel's file layer.
            let result = Pin::new(&mut self.stream).poll_write(context, &self.unsent);
            if let Ok(written_bytes @ 1..) = ready!(result) {
                self.unsent.advance(written_bytes);
            } else {
                self.unsent.clear();
                self.has_write_failed = true;
            }
        }
        shrink_empty_buffer(&mut self.unsent);
        _ = ready!(Pin::new(&mut self.stream).poll_flush(context));
        self.needs_flush = false;
        Poll::Ready(())
    }

    /// Sends what is queued, and ends the output. The input stays readable.
    pub fn poll_shutdown(&mut self, context: &mut Context) -> Poll<()> {
        ready!(self.poll_flush(context));
        Pin::new(&mut self.stream).poll_shutdown(context).map(|_| ())
    }

    /// Sends what is queued, and discards input until the client closes its side. Closing a socket
    /// with unread input would reset it, and the client could then lose the last packets.
    pub async fn close_gracefully(&mut self) {
        poll_fn(|context| self.poll_shutdown(context)).await;
        while let Ok(1..) = self.stream.read(&mut [0; IDLE_BUFFER_BYTES]).await {}
    }

    /// Reads until `byte_count` bytes are buffered. Returns false if the stream ends before that.
    fn poll_fill(&mut self, context: &mut Context, byte_count: usize) -> Poll<bool> {
        while self.received.len() < byte_count {
            // No budget covers this buffer, and a throttled connection keeps it.
            let is_bulk_read = self.was_last_read_full && !is_memory_exhausted();
            let min_bytes = if is_bulk_read { BULK_READ_BYTES } else { IDLE_BUFFER_BYTES };
            let read_limit = min_bytes.max(byte_count - self.received.len());
            self.received.reserve(read_limit);
            let mut buffer = (&mut self.received).limit(read_limit);
            match poll_read_buf(Pin::new(&mut self.stream), context, &mut buffer) {
                Poll::Ready(Ok(read_bytes @ 1..)) => {
                    self.was_last_read_full = read_bytes == read_limit
                }
                Poll::Ready(_) => return Poll::Ready(false),
                Poll::Pending => {
                    self.was_last_read_full = false;
                    shrink_empty_buffer(&mut self.received);
                    return Poll::Pending;
                }
            }
        }
        Poll::Ready(true)
    }

    fn decode_packet(&mut self, header: FixedHeader) -> Result<Packet, DecodeError> {
        // A slice of `received` would keep that whole buffer alive. The codec reserves the five
        // additional bytes for a further header.
        let mut frame = BytesMut::with_capacity(header.packet_bytes + 5);
        frame.extend_from_slice(&self.received[..header.packet_bytes]);
        self.received.advance(header.packet_bytes);
        let packet = match &mut self.codec {
            Codec::Version5(codec) => {
                replace_zero_expiry(header, &mut frame[header.header_bytes..]);
                codec.decode(&mut frame)?.map(|(packet, _)| packet)
            }
            Codec::Version3(_)
                if header.first_byte >> 4 == SUBSCRIBE_TYPE
                    && has_reserved_options(&frame[header.header_bytes..]) =>
            {
                return Err(DecodeError::MalformedPacket);
            }
            Codec::Version3(codec) => {
                codec.decode(&mut frame)?.and_then(|(packet, _)| upgrade_packet(packet))
            }
        };
        packet.ok_or(DecodeError::UnsupportedPacketType)
    }

    fn poll_oversized_publish(
        &mut self,
        context: &mut Context,
        header: FixedHeader,
    ) -> Poll<Result<Option<Packet>, DecodeError>> {
        while self.discarded_bytes + self.received.len() < header.packet_bytes {
            self.discarded_bytes += self.received.len().saturating_sub(OVERSIZED_PREFIX_BYTES);
            self.received.truncate(OVERSIZED_PREFIX_BYTES);
            if !ready!(self.poll_fill(context, self.received.len() + 1)) {
                return Ok(None).into();
            }
        }
        let prefix = &self.received[header.header_bytes..OVERSIZED_PREFIX_BYTES];
        let publish = decode_publish_prefix(header.first_byte, prefix);
        self.received.advance(header.packet_bytes - std::mem::take(&mut self.discarded_bytes));
        Ok(Some(publish.ok_or(DecodeError::MalformedPacket)?.into())).into()
    }
}

fn shrink_empty_buffer(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(2 * IDLE_BUFFER_BYTES + 1) {
        *buffer = BytesMut::new();
    }
}

/// Decodes the topic and packet ID, which both versions encode alike.
fn decode_publish_prefix(first_byte: u8, mut prefix: &[u8]) -> Option<Publish> {
    let qos = QoS::try_from((first_byte >> 1) & 3).ok()?;
    let topic_bytes = prefix.try_get_u16().ok()?.into();
    let (topic, mut remainder) = prefix.split_at_checked(topic_bytes)?;
    let packet_id = match qos {
        QoS::AtMostOnce => None,
        _ => Some(NonZeroU16::new(remainder.try_get_u16().ok()?)?),
    };
    let topic = str::from_utf8(topic).ok()?.into();
    let payload = Default::default();
    let dup = first_byte & DUP_FLAG != 0;
    Some(Publish { dup, retain: false, qos, topic, packet_id, payload, properties: None })
}

/// Returns the body of a successful PUBREL or PUBCOMP.
pub fn create_release(packet_id: NonZeroU16) -> v5::PublishAck2 {
    v5::PublishAck2 { packet_id, ..Default::default() }
}

/// See MQTT 5, section 2.4.
pub fn is_failure_code(code: v5::PublishAckReason) -> bool {
    u8::from(code) >= 0x80
}
