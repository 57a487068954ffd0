//! Reusable buffers that move several datagrams per system call (`recvmmsg` and `sendmmsg`).

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg, sendmmsg,
};
use nix::sys::time::{TimeVal, TimeValLike};
use smallvec::SmallVec;

const BATCH_CAPACITY: usize = 16;
/// An Ethernet MTU. A longer datagram is truncated, and then fails authentication.
const RECEIVE_BUFFER_BYTES: usize = 1500;
/// The kernel's timestamps are calendar times. A greater age is taken for a step of that clock.
const MAX_DATAGRAM_AGE: Duration = Duration::from_secs(10);

type BatchVec<T> = SmallVec<[T; BATCH_CAPACITY]>;

/// Kept between calls, because glibc merges all its small free blocks before an allocation this large.
/// `recvmmsg` leaves the lengths of the address and the timestamp in it, which one socket never varies.
struct Headers(MultiHeaders<SockaddrStorage>);

// SAFETY: each call sets the pointers that it follows, except those into the headers' own allocations.
unsafe impl Send for Headers {}

pub struct ReceiveBatch {
    headers: Headers,
    buffers: Box<[[u8; RECEIVE_BUFFER_BYTES]; BATCH_CAPACITY]>,
    /// The arrival time, source and length of each datagram.
    arrivals: BatchVec<(Instant, Option<SocketAddr>, usize)>,
}

impl ReceiveBatch {
    pub fn new() -> Self {
        let buffers = Box::new([[0; RECEIVE_BUFFER_BYTES]; BATCH_CAPACITY]);
        let headers = MultiHeaders::preallocate(BATCH_CAPACITY, Some(nix::cmsg_space!(TimeVal)));
        Self { headers: Headers(headers), buffers, arrivals: BatchVec::new() }
    }

    /// Replaces the contents of the batch with the datagrams that are waiting in `socket`.
    pub fn receive_datagrams(&mut self, socket: &UdpSocket) -> io::Result<()> {
        self.arrivals.clear();
        let headers = &mut self.headers.0;
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let messages = recvmmsg(socket.as_raw_fd(), headers, &mut slices, MsgFlags::empty(), None)?;
        let (now, calendar_time) = (Instant::now(), SystemTime::now());
        self.arrivals.extend(messages.map(|message| {
            let arrival_time =
                get_age(&message, calendar_time).and_then(|age| now.checked_sub(age));
            (arrival_time.unwrap_or(now), message.address.and_then(convert_address), message.bytes)
        }));
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.arrivals.len() == BATCH_CAPACITY
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Instant, SocketAddr, &mut [u8])> {
        let datagrams = self.arrivals.iter().zip(self.buffers.iter_mut());
        datagrams.filter_map(|(&(time, source, length), buffer)| {
            Some((time, source?, &mut buffer[..length]))
        })
    }
}

/// Returns how long `message` had waited in the socket at `calendar_time`.
fn get_age(message: &RecvMsg<SockaddrStorage>, calendar_time: SystemTime) -> Option<Duration> {
    let ControlMessageOwned::ScmTimestamp(time) = message.cmsgs().ok()?.next()? else {
        return None;
    };
    let since_epoch = Duration::from_micros(time.num_microseconds().try_into().ok()?);
    let age = calendar_time.duration_since(SystemTime::UNIX_EPOCH + since_epoch).ok()?;
    Some(age).filter(|&age| age <= MAX_DATAGRAM_AGE)
}

pub fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|&address| address.into());
    ipv4_address.or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}

pub struct SendBatch {
    headers: Headers,
    /// The first `destinations.len()` buffers hold datagrams. The others only keep their capacity.
    buffers: [Vec<u8>; BATCH_CAPACITY],
    destinations: Vec<Option<SockaddrStorage>>,
}

impl SendBatch {
    pub fn new() -> Self {
        let headers = Headers(MultiHeaders::preallocate(BATCH_CAPACITY, None));
        Self { headers, buffers: Default::default(), destinations: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.destinations.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.destinations.len() == BATCH_CAPACITY
    }

    /// Takes the contents of `datagram` in exchange for a spare buffer. The batch must not be full.
    pub fn push_datagram(&mut self, destination: SocketAddr, datagram: &mut Vec<u8>) {
        std::mem::swap(&mut self.buffers[self.destinations.len()], datagram);
        self.destinations.push(Some(destination.into()));
    }

    /// Sends until the batch is empty, or returns `WouldBlock`. Any other error, such as a missing
    /// route, counts as the loss of that one datagram.
    pub fn send_datagrams(&mut self, socket: &UdpSocket) -> io::Result<()> {
        while !self.is_empty() {
            let removed_count = match self.send_prefix(socket) {
                Ok(sent_count) => sent_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err(error),
                Err(error) => {
                    tracing::debug!(%error, "sendmmsg failed; the datagram is dropped");
                    1
                }
            };
            self.buffers[..self.destinations.len()].rotate_left(removed_count);
            self.destinations.drain(..removed_count);
        }
        Ok(())
    }

    fn send_prefix(&mut self, socket: &UdpSocket) -> io::Result<usize> {
        let buffers = &self.buffers[..self.destinations.len()];
        let slices: BatchVec<_> = buffers.iter().map(|buffer| [IoSlice::new(buffer)]).collect();
        let headers = &mut self.headers.0;
        let (descriptor, flags) = (socket.as_raw_fd(), MsgFlags::empty());
        Ok(sendmmsg(descriptor, headers, &slices[..], &self.destinations, [], flags)?.count())
    }
}
