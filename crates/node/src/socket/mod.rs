//! The node's UDP port.
//!
//! Three sockets share the port, one per [`Reachability`] class. The primary socket receives all
//! datagrams and sends to responsive peers. Its send buffer is small, so on a saturated link the
//! queue stays in the transport, which orders it by priority. See journal/event-loop.md.

mod batch;
mod reachability;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use cellswarm_types::Timestamp;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::ReceiveTimestamp;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub use batch::convert_address;
use batch::{ReceiveBatch, SendBatch};
use reachability::{Reachability, ReachabilityTable};

/// The kernel doubles this value, which then holds 14 full packets: 17 ms at 10 Mbit/s.
const PRIMARY_SEND_BUFFER_BYTES: usize = 16 << 10;
/// The kernel limits these to `net.core.wmem_max` and `net.core.rmem_max`.
const SECONDARY_SEND_BUFFER_BYTES: usize = 512 << 10;
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;
const SATURATION_DURATION: Duration = Duration::from_secs(1);

pub struct DatagramPort {
    primary_socket: AsyncFd<UdpSocket>,
    idle_socket: UdpSocket,
    unresponsive_socket: UdpSocket,
    /// Present only while the primary socket's send buffer is full. With a permanent registration
    /// for writability, the kernel would wake the thread after every transmitted packet.
    write_registration: Option<AsyncFd<UdpSocket>>,
    /// When the send buffer was last full.
    saturated_at: Option<Timestamp>,
    reachability: ReachabilityTable,
    receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    datagram_buffer: Vec<u8>,
}

impl DatagramPort {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        // The first socket binds without SO_REUSEADDR, so a port in use is an error.
        let idle_socket = bind_socket(address, SECONDARY_SEND_BUFFER_BYTES, false)?;
        idle_socket.set_reuse_address(true)?;
        let address = idle_socket.local_addr()?.as_socket().unwrap_or(address);
        let unresponsive_socket = bind_socket(address, SECONDARY_SEND_BUFFER_BYTES, true)?;
        // Linux delivers unicast datagrams to the socket that was bound last.
        let primary_socket = bind_socket(address, PRIMARY_SEND_BUFFER_BYTES, true)?;
        primary_socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        setsockopt(&primary_socket, ReceiveTimestamp, &true)?;
        for socket in [&idle_socket, &unresponsive_socket, &primary_socket] {
            socket.set_reuse_address(false)?;
        }
        Ok(Self {
            primary_socket: register_socket(primary_socket.into(), Interest::READABLE)?,
            idle_socket: idle_socket.into(),
            unresponsive_socket: unresponsive_socket.into(),
            write_registration: None,
            saturated_at: None,
            reachability: ReachabilityTable::default(),
            receive_batch: ReceiveBatch::new(),
            send_batch: SendBatch::new(),
            datagram_buffer: Vec::new(),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.idle_socket.local_addr()
    }

    /// Passes one batch of datagrams, with their arrival times, to `handle_datagram`. Returns true if
    /// more may be waiting; otherwise the next datagram wakes the task.
    pub fn receive_datagrams(
        &mut self,
        context: &mut Context<'_>,
        now: Timestamp,
        mut handle_datagram: impl FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> bool {
        while let Poll::Ready(Ok(mut readiness)) = self.primary_socket.poll_read_ready(context) {
            if let Err(error) = self.receive_batch.receive_datagrams(readiness.get_inner())
                && error.kind() != io::ErrorKind::WouldBlock
            {
                tracing::debug!(%error, "recvmmsg failed");
            }
            for (arrival_time, source, datagram) in self.receive_batch.iter_mut() {
                self.reachability.record_receipt(now, source);
                handle_datagram(arrival_time, source, datagram);
            }
            if self.receive_batch.is_full() {
                return true;
            }
            // A partial batch shows that the socket is empty, which saves the call that would fail.
            readiness.clear_ready();
        }
        false
    }

    /// Sends the datagrams that `poll_transmit` writes, until it has no more or the send buffer is
    /// full. In the latter case, free space in the buffer wakes the task.
    pub fn send_datagrams(
        &mut self,
        context: &mut Context<'_>,
        now: Timestamp,
        mut poll_transmit: impl FnMut(&mut Vec<u8>) -> Option<SocketAddr>,
    ) {
        let mut has_more = true;
        while self.flush_batch(context) && has_more {
            while has_more && !self.send_batch.is_full() {
                self.datagram_buffer.clear();
                match poll_transmit(&mut self.datagram_buffer) {
                    Some(destination) => self.route_datagram(now, destination),
                    None => has_more = false,
                }
            }
        }
        if !self.send_batch.is_empty() {
            self.saturated_at = Some(now);
        }
    }

    /// Like `send_datagrams` if packets are waiting, for use in the middle of a long iteration, when
    /// Tokio has not yet seen the buffer drain. A node that refilled the buffer only once per
    /// iteration would send the less, the more it receives.
    pub fn resume_sending(
        &mut self,
        context: &mut Context<'_>,
        now: Timestamp,
        poll_transmit: impl FnMut(&mut Vec<u8>) -> Option<SocketAddr>,
    ) {
        if self.has_unsent_datagrams()
            && self.send_batch.send_datagrams(self.primary_socket.get_ref()).is_ok()
        {
            self.write_registration = None;
            self.send_datagrams(context, now, poll_transmit);
        }
    }

    /// True while packets wait for space in the send buffer.
    pub fn has_unsent_datagrams(&self) -> bool {
        !self.send_batch.is_empty()
    }

    pub fn was_recently_saturated(&self, now: Timestamp) -> bool {
        self.saturated_at.is_some_and(|time| now - time < SATURATION_DURATION)
    }

    fn route_datagram(&mut self, now: Timestamp, destination: SocketAddr) {
        let socket = match self.reachability.classify_packet(now, destination) {
            Reachability::Responsive => {
                return self.send_batch.push_datagram(destination, &mut self.datagram_buffer);
            }
            Reachability::Idle => &self.idle_socket,
            Reachability::Unresponsive => &self.unresponsive_socket,
        };
        if let Err(error) = socket.send_to(&self.datagram_buffer, destination) {
            tracing::debug!(%error, %destination, "sendto failed; the datagram is dropped");
        }
    }

    /// Returns true once the batch is empty.
    fn flush_batch(&mut self, context: &mut Context<'_>) -> bool {
        while !self.send_batch.is_empty() {
            if let Some(registration) = &self.write_registration {
                let Poll::Ready(Ok(mut readiness)) = registration.poll_write_ready(context) else {
                    return false;
                };
                readiness.clear_ready();
            }
            let socket = self.primary_socket.get_ref();
            if self.send_batch.send_datagrams(socket).is_ok() {
                self.write_registration = None;
            } else if self.write_registration.is_none() {
                let register_clone = |socket| register_socket(socket, Interest::WRITABLE);
                // Without a free file descriptor, the next event or timer retries the batch.
                let Ok(registration) = socket.try_clone().and_then(register_clone) else {
                    return false;
                };
                self.write_registration = Some(registration);
            }
        }
        true
    }
}

fn register_socket(socket: UdpSocket, interest: Interest) -> io::Result<AsyncFd<UdpSocket>> {
    // SAFETY: `socket` owns its file descriptor, and this module never replaces a registered socket.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

fn bind_socket(
    address: SocketAddr,
    send_buffer_bytes: usize,
    is_port_shared: bool,
) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_send_buffer_size(send_buffer_bytes)?;
    socket.set_reuse_address(is_port_shared)?;
    socket.bind(&address.into())?;
    Ok(socket)
}
