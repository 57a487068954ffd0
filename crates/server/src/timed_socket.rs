//! A client's socket that bounds how long its input has waited in the kernel.
//!
//! The kernel reports only the age of the newest byte. Its timestamps of packets do not help, because
//! it merges queued packets and keeps the later timestamp.
//!
//! # Invariant
//!
//! No byte of the latest read arrived over half a second before `earliest_arrival`, provided that a
//! task whose read is pending reads again when it is woken, has a pending write, or records a pause.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::stall_monitor::StallMonitor;

/// A shorter wait does not justify a system call.
const MIN_MEASURED_AGE: Duration = Duration::from_millis(100);

pub struct TimedSocket {
    socket: TcpStream,
    stall_monitor: Arc<StallMonitor>,
    earliest_arrival: Instant,
    /// When the last byte of the latest read arrived, if that was measured.
    last_byte_arrival: Option<Instant>,
    /// The next `counted_bytes` of the input arrived after this time,
    previous_count_time: Instant,
    /// and the rest after this one.
    count_time: Instant,
    counted_bytes: u64,
    is_read_pending: bool,
}

impl TimedSocket {
    /// No input of `socket` arrived before `start`.
    pub fn new(socket: TcpStream, start: Instant, stall_monitor: Arc<StallMonitor>) -> Self {
        Self {
            socket,
            stall_monitor,
            earliest_arrival: start,
            last_byte_arrival: None,
            previous_count_time: start,
            count_time: start,
            counted_bytes: 0,
            is_read_pending: false,
        }
    }

    /// Returns an upper bound of the age of a byte of the latest read, or of its last byte.
    pub fn get_max_input_age(&self, is_last_byte: bool) -> Duration {
        self.last_byte_arrival.filter(|_| is_last_byte).unwrap_or(self.earliest_arrival).elapsed()
    }

    pub fn record_read_pause(&mut self) {
        if std::mem::take(&mut self.is_read_pending) {
            self.count_time = self.stall_monitor.get_wake_time(Instant::now());
        }
    }

    fn record_read(&mut self, byte_count: usize, is_buffer_full: bool) {
        let now = Instant::now();
        if std::mem::take(&mut self.is_read_pending) {
            self.count_time = self.count_time.max(self.stall_monitor.get_wake_time(now));
        }
        self.earliest_arrival =
            if self.counted_bytes > 0 { self.previous_count_time } else { self.count_time };
        self.counted_bytes = self.counted_bytes.saturating_sub(byte_count as u64);
        self.last_byte_arrival = None;
        let is_measured = now - self.earliest_arrival >= MIN_MEASURED_AGE;
        if !is_measured {
            if !is_buffer_full {
                (self.count_time, self.counted_bytes) = (now, 0);
            }
        } else if self.counted_bytes == 0 {
            let newest_age = get_input_age(self.as_raw_fd());
            self.counted_bytes = rustix::io::ioctl_fionread(&self.socket).unwrap_or(0);
            self.previous_count_time = std::mem::replace(&mut self.count_time, now);
            self.last_byte_arrival =
                now.checked_sub(newest_age).filter(|_| self.counted_bytes == 0);
        }
    }

    fn record_write(&mut self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        // A task stops reading while its responses are unsent.
        if result.is_pending() {
            self.record_read_pause();
        }
        result
    }
}

/// Returns the time since the kernel last received data on `socket`, or zero if that is unknown.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn get_input_age(socket: RawFd) -> Duration {
    #[cfg(target_os = "linux")]
    if let Some(age) = cellswarm_api::tcp::read_input_age(&socket) {
        return age;
    }
    Duration::ZERO
}

impl AsFd for TimedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for TimedSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl AsyncRead for TimedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let capacity = buffer.remaining();
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        match result {
            // The runtime also suspends a task that has run for too long, although it has input.
            Poll::Pending => self.is_read_pending |= tokio::task::coop::has_budget_remaining(),
            Poll::Ready(_) => {
                self.record_read(capacity - buffer.remaining(), buffer.remaining() == 0)
            }
        }
        result
    }
}

impl AsyncWrite for TimedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write(context, buffer);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, buffers);
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn bound_follows_a_client_that_keeps_the_socket_filled() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.set_nodelay(true).unwrap();
        let (socket, start) = (listener.accept().await.unwrap().0, Instant::now());
        let mut socket = TimedSocket::new(socket, start, Arc::new(StallMonitor::new(start)));
        let mut write_times = Vec::new();
        for write_index in 0..12 {
            client.write_all(&[0; 100]).await.unwrap();
            write_times.push(Instant::now());
            tokio::time::sleep(MIN_MEASURED_AGE).await;
            // Two writes always remain unread.
            let Some(read_index) = usize::checked_sub(write_index, 2) else { continue };
            socket.read_exact(&mut [0; 100]).await.unwrap();
            assert!(socket.earliest_arrival <= write_times[read_index]);
            assert_eq!(socket.last_byte_arrival, None);
        }
        assert!(socket.earliest_arrival >= write_times[5]);
    }
}
