//! Accepts TCP connections for any client protocol: connection limit, TLS and clear-text policy.
//!
//! One port serves both TLS and clear text, which differ in their first byte.
//!
//! # Invariant
//!
//! Clients cannot exhaust the file descriptors of the process, which storage needs too. A
//! connection's buffers are charged before its first byte is read, so clients cannot exhaust the
//! memory either. A full node closes connections that have presented no token, to admit new ones.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use cellswarm_floating::TrackedSocket;
use cellswarm_node::{is_memory_exhausted, is_under_memory_pressure};
use cellswarm_types::memory::{BYTES_PER_TLS_SESSION, CONNECTION_BYTES, MEAN_BYTES_PER_CONNECTION};
use cellswarm_types::{Charge, Quota};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use crate::state::ServerState;
use crate::timed_socket::{TimedSocket, get_input_age};
use crate::unauthenticated::{Registration, UnauthenticatedConnections};

/// Limits the wait for the first byte and for the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Closes the connection of a client that has lost power or stopped reading.
const UNRESPONSIVE_CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
/// On a full node, a connection has this long to present a token, unless the waiting ones exceed
/// [`MAX_REFUSED_CONNECTIONS`].
const AUTHENTICATION_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Applies once half of the memory for connections is in use. Replacing them fragments the heap, so
/// they would otherwise take more than all of it.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 512;
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// This many connections above the limit get an error response. Further ones are closed.
const MAX_REFUSED_CONNECTIONS: usize = 64;
/// A connection needs room for this many more of its size, so large ones leave room for devices.
const SPARE_CONNECTION_COUNT: usize = 128;
/// Under memory pressure, this still leaves about 200 HTTP connections or 1,900 devices.
const PRESSURE_DIVISOR: usize = 4;
/// While memory is exhausted, this leaves about 60 HTTP connections or 700 devices.
const EXHAUSTED_CONNECTION_BYTES: usize = 3 << 20;
/// This many connections with an `admin` token are admitted despite memory pressure.
const MAX_OPERATOR_CONNECTIONS: usize = 32;
/// The store keeps each of its data files open, and a large one has several hundred.
const RESERVED_FILE_DESCRIPTORS: u64 = 1024;
/// The record type of a handshake (RFC 8446, section 5.1).
pub const TLS_HANDSHAKE_BYTE: u8 = 22;
/// With the default of rustls, 512 slow readers would hold 32 MiB of encrypted records.
const MAX_UNSENT_TLS_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// The connection crosses a network in clear text. It must not be used with a token.
    Unencrypted,
    /// The protocol must report overload and close the connection.
    OverLimit,
    /// Like `OverLimit`, unless [`ConnectionLimit::try_admit_operator`] succeeds.
    UnderPressure,
}

pub struct ConnectionLimit {
    pub max_connections: usize,
    accepted: Arc<Semaphore>,
    refused: Arc<Semaphore>,
    operators: Quota,
    memory: Quota,
    max_bytes: usize,
    unauthenticated: UnauthenticatedConnections,
}

/// What a connection holds of the [`ConnectionLimit`].
pub struct ConnectionPermit {
    admission: Admission,
    _slot: OwnedSemaphorePermit,
    /// The memory that the connection needs. It is known once its first byte has arrived.
    byte_count: usize,
    _memory: Option<Charge>,
    _operator_slot: Option<Charge>,
}

impl ConnectionPermit {
    fn new(admission: Admission, _slot: OwnedSemaphorePermit) -> Self {
        Self { admission, _slot, byte_count: 0, _memory: None, _operator_slot: None }
    }
}

impl ConnectionLimit {
    /// Raises the process's limit on open files, and allows fewer connections if that fails.
    pub fn new(requested_count: u32) -> Self {
        let required_files = u64::from(requested_count) + RESERVED_FILE_DESCRIPTORS;
        let file_limit = rlimit::increase_nofile_limit(required_files).unwrap_or(required_files);
        let available_count = file_limit - RESERVED_FILE_DESCRIPTORS.min(file_limit / 2);
        let max_connections = available_count.min(requested_count.into()).max(1) as usize;
        if available_count < requested_count.into() {
            tracing::warn!(
                max_connections,
                file_limit,
                "the limit on open files reduces --max-connections; raise it with `ulimit -n`"
            );
        }
        Self {
            max_connections,
            accepted: Arc::new(Semaphore::new(max_connections)),
            refused: Arc::new(Semaphore::new(MAX_REFUSED_CONNECTIONS)),
            operators: Quota::default(),
            memory: Quota::default(),
            unauthenticated: UnauthenticatedConnections::default(),
            max_bytes: CONNECTION_BYTES
                .max(max_connections.saturating_mul(MEAN_BYTES_PER_CONNECTION)),
        }
    }

    pub fn count_connections(&self) -> usize {
        self.max_connections - self.accepted.available_permits()
    }

    fn acquire_permit(&self) -> Option<ConnectionPermit> {
        match self.accepted.clone().try_acquire_owned() {
            Ok(_slot) => Some(ConnectionPermit::new(Admission::Accepted, _slot)),
            Err(_) => self.acquire_refusal_permit(),
        }
    }

    fn acquire_refusal_permit(&self) -> Option<ConnectionPermit> {
        let _slot = self.refused.clone().try_acquire_owned().ok()?;
        Some(ConnectionPermit::new(Admission::OverLimit, _slot))
    }

    /// Adds a slot and `byte_count` to `permit`. Returns false, with nothing changed, if either is lacking.
    fn try_admit_connection(&self, permit: &mut ConnectionPermit, byte_count: usize) -> bool {
        if is_memory_exhausted()
            && self.memory.get_usage() + SPARE_CONNECTION_COUNT / 2 * byte_count
                > EXHAUSTED_CONNECTION_BYTES
        {
            return false;
        }
        let divisor = if is_under_memory_pressure() { PRESSURE_DIVISOR } else { 1 };
        self.try_complete_permit(permit, byte_count, self.max_bytes / divisor)
    }

    /// Admits a connection of [`Admission::UnderPressure`] that has presented an `admin` token.
    pub fn try_admit_operator(&self, permit: &mut ConnectionPermit) -> bool {
        permit._operator_slot = self.operators.try_charge_amount(1, MAX_OPERATOR_CONNECTIONS);
        permit._operator_slot.is_some()
            && self.try_complete_permit(permit, permit.byte_count, self.max_bytes)
    }

    fn try_complete_permit(
        &self,
        permit: &mut ConnectionPermit,
        byte_count: usize,
        max_bytes: usize,
    ) -> bool {
        let limit = max_bytes - SPARE_CONNECTION_COUNT * byte_count;
        let Some(charge) = self.memory.try_charge_amount(byte_count, limit) else { return false };
        if permit.admission != Admission::Accepted {
            let Ok(slot) = self.accepted.clone().try_acquire_owned() else { return false };
            permit._slot = slot;
        }
        (permit.admission, permit._memory) = (Admission::Accepted, Some(charge));
        true
    }
}

/// Runs `serve_connection` in a task for each connection, until shutdown. Without `allow_plain`,
/// clear text is accepted only from a loopback address. `buffer_bytes` is what the protocol may
/// allocate for a connection without a reservation.
pub async fn accept_connections<F: Future<Output = ()> + Send>(
    listener: TcpListener,
    state: Arc<ServerState>,
    allow_plain: bool,
    buffer_bytes: usize,
    serve_connection: impl Fn(ClientStream, Admission) -> F + Clone + Send + 'static,
) {
    #[cfg(target_os = "linux")]
    cellswarm_api::tcp::shorten_retransmission_timeout(&listener);
    while let Some(result) = state.shutdown.run_until_cancelled(listener.accept()).await {
        let Ok((socket, client_address)) = result else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let limit = &state.connection_limit;
        let mut permit = limit.acquire_permit();
        if permit.is_none() && close_unauthenticated_connection(&state, Duration::ZERO, None).await
        {
            permit = limit.acquire_permit();
        }
        let Some(permit) = permit else { continue };
        let Ok(local_address) = socket.local_addr() else { continue };
        let requires_tls = !allow_plain && !client_address.ip().to_canonical().is_loopback();
        let (task_state, serve_connection) = (state.clone(), serve_connection.clone());
        let run_connection = move |registration: Registration| async move {
            let handshake =
                Box::pin(open_transport(socket, permit, &registration, buffer_bytes, &task_state));
            let Ok(Ok((transport, permit))) =
                tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await
            else {
                return;
            };
            let admission = match (&transport.0, permit.admission) {
                (Either::Left(_), Admission::Accepted | Admission::UnderPressure)
                    if requires_tls =>
                {
                    Admission::Unencrypted
                }
                _ => permit.admission,
            };
            let connections = task_state.control.addresses.client_connections();
            let transport = connections.track_socket(transport, local_address, client_address);
            let stream = ClientStream {
                transport,
                registration: registration.into(),
                permit: Arc::new(permit.into()),
            };
            serve_connection(stream, admission).await;
        };
        limit.unauthenticated.register_connection(|registration| {
            state.connection_tasks.spawn(run_connection(registration))
        });
    }
}

/// While TLS handshakes are queued, clients wait for this node and cannot present their tokens.
async fn close_unauthenticated_connection(
    state: &ServerState,
    min_age: Duration,
    successor: Option<&Registration>,
) -> bool {
    !state.handshake_throttle.has_backlog()
        && state.connection_limit.unauthenticated.close_oldest_connection(min_age, successor).await
}

/// Adds a slot and `byte_count` to `permit`, or exchanges it for the permit of a refused connection.
async fn complete_permit(
    mut permit: ConnectionPermit,
    registration: &Registration,
    byte_count: usize,
    state: &ServerState,
) -> Option<ConnectionPermit> {
    let limit = &state.connection_limit;
    if limit.memory.get_usage() > limit.max_bytes / 2
        && limit.unauthenticated.count_connections() > MAX_UNAUTHENTICATED_CONNECTIONS
    {
        close_unauthenticated_connection(state, Duration::ZERO, Some(registration)).await;
    }
    while !limit.try_admit_connection(&mut permit, byte_count) {
        if !close_unauthenticated_connection(state, AUTHENTICATION_GRACE_PERIOD, Some(registration))
            .await
        {
            // Closing a refused connection would free neither a slot nor memory.
            registration.remove_entry();
            if permit.admission != Admission::OverLimit {
                permit = limit.acquire_refusal_permit()?;
            }
            if is_under_memory_pressure() {
                (permit.admission, permit.byte_count) = (Admission::UnderPressure, byte_count);
            }
            break;
        }
    }
    Some(permit)
}

async fn open_transport(
    socket: TcpStream,
    permit: ConnectionPermit,
    registration: &Registration,
    buffer_bytes: usize,
    state: &ServerState,
) -> anyhow::Result<(Transport, ConnectionPermit)> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(UNRESPONSIVE_CLIENT_TIMEOUT / 2)
            .with_interval(UNRESPONSIVE_CLIENT_TIMEOUT / 10),
    )?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(UNRESPONSIVE_CLIENT_TIMEOUT))?;

    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    let arrival_time = state.stall_monitor.get_wake_time(Instant::now());
    let uses_tls = first_byte == [TLS_HANDSHAKE_BYTE];
    let byte_count = buffer_bytes + if uses_tls { BYTES_PER_TLS_SESSION } else { 0 };
    let Some(permit) = complete_permit(permit, registration, byte_count, state).await else {
        anyhow::bail!("no memory is available for a connection of {byte_count} bytes");
    };
    let local_address = socket.local_addr()?.ip().to_canonical();
    let socket = TimedSocket::new(socket, arrival_time, state.stall_monitor.clone());
    if !uses_tls {
        return Ok((Transport(Either::Left(socket)), permit));
    }
    let seeds = state.control.keys.list_authority_seeds();
    // Without the box, a connection would hold these 9 KiB before it is charged, even without TLS.
    let mut stream =
        Box::pin(state.tls.accept_stream(socket, seeds, local_address, &state.handshake_throttle))
            .await?;
    stream.get_mut().1.set_buffer_limit(Some(MAX_UNSENT_TLS_BYTES));
    SockRef::from(stream.get_ref().0).set_linger(Some(Duration::ZERO))?;
    Ok((Transport(Either::Right(Box::new(stream))), permit))
}

/// A TLS connection ends with `close_notify` or, if the process dies, with a reset. OpenSSL reports
/// a bare FIN as a protocol error, after which libmosquitto does not reconnect.
struct Transport(Either<TimedSocket, Box<TlsStream<TimedSocket>>>);

impl Drop for Transport {
    fn drop(&mut self) {
        let context = &mut Context::from_waker(Waker::noop());
        if let Either::Right(stream) = &mut self.0
            && Pin::new(&mut *stream).poll_shutdown(context).is_ready()
        {
            _ = SockRef::from(stream.get_ref().0).set_linger(None);
        }
    }
}

impl AsRawFd for Transport {
    fn as_raw_fd(&self) -> RawFd {
        match &self.0 {
            Either::Left(socket) => socket.as_raw_fd(),
            Either::Right(stream) => stream.get_ref().0.as_raw_fd(),
        }
    }
}

/// A socket that counts against the connection limit until it is dropped, after an upgrade too.
pub struct ClientStream {
    transport: TrackedSocket<Transport>,
    pub registration: Arc<Registration>,
    pub permit: Arc<Mutex<ConnectionPermit>>,
}

impl cellswarm_mqtt::ByteStream for ClientStream {
    fn record_authentication(&self) {
        self.registration.remove_entry();
    }

    fn get_input_age(&self) -> Duration {
        get_input_age(self.as_raw_fd())
    }

    fn record_read_pause(&mut self) {
        match &mut self.transport.get_mut().0 {
            Either::Left(socket) => socket.record_read_pause(),
            Either::Right(stream) => stream.get_mut().0.record_read_pause(),
        }
    }

    fn get_max_input_age(&self, is_last_byte: bool) -> Duration {
        match &self.transport.get_ref().0 {
            Either::Left(socket) => socket.get_max_input_age(is_last_byte),
            Either::Right(stream) => {
                let (socket, session) = stream.get_ref();
                // The session wants to read once it holds no decrypted input.
                socket.get_max_input_age(is_last_byte && session.wants_read())
            }
        }
    }
}

impl AsRawFd for ClientStream {
    fn as_raw_fd(&self) -> RawFd {
        self.transport.get_ref().as_raw_fd()
    }
}

impl AsyncRead for ClientStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport.get_mut().0).poll_read(context, buffer)
    }
}

impl AsyncWrite for ClientStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport.get_mut().0).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport.get_mut().0).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.get_ref().0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport.get_mut().0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport.get_mut().0).poll_shutdown(context)
    }
}
