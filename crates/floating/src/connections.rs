//! This node's client connections, and a standby's copy of them.
//!
//! A client with an idle connection does not notice that its address has moved. The new holder
//! therefore sends it a *tickle ACK*, a segment with a wrong sequence number. TCP makes the client
//! answer with the right number, and the new holder's kernel resets that unknown connection.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::platform::reset_connection;

/// Keeps a probe's reply within one packet.
const MAX_PAGE_LENGTH: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connection {
    pub server: SocketAddrV4,
    pub client: SocketAddrV4,
}

struct Entry {
    connection: Connection,
    socket: RawFd,
}

struct RegistryState {
    /// Distinguishes this process from earlier ones of the node.
    registry_id: u32,
    next_entry_id: u64,
    entries: BTreeMap<u64, Entry>,
}

/// The open IPv4 connections from other machines. Clones share one registry.
#[derive(Clone)]
pub struct ConnectionRegistry(Arc<Mutex<RegistryState>>);

impl Default for ConnectionRegistry {
    fn default() -> Self {
        let state = RegistryState {
            registry_id: rand::random(),
            next_entry_id: 0,
            entries: BTreeMap::new(),
        };
        Self(Arc::new(state.into()))
    }
}

fn convert_to_lan_address(address: SocketAddr) -> Option<SocketAddrV4> {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) if !ip.is_loopback() => Some(SocketAddrV4::new(ip, address.port())),
        _ => None,
    }
}

impl ConnectionRegistry {
    pub fn track_socket<S: AsRawFd>(
        &self,
        socket: S,
        server: SocketAddr,
        client: SocketAddr,
    ) -> TrackedSocket<S> {
        let addresses = convert_to_lan_address(server).zip(convert_to_lan_address(client));
        let _registration = addresses.map(|(server, client)| {
            let mut state = self.0.lock();
            let entry_id = state.next_entry_id;
            state.next_entry_id += 1;
            let connection = Connection { server, client };
            state.entries.insert(entry_id, Entry { connection, socket: socket.as_raw_fd() });
            Registration { registry: self.clone(), entry_id }
        });
        TrackedSocket { _registration, socket }
    }

    /// Returns the number of connections to each local address and port.
    pub fn count_connections(&self) -> BTreeMap<SocketAddrV4, u32> {
        let mut counts = BTreeMap::new();
        for entry in self.0.lock().entries.values() {
            *counts.entry(entry.connection.server).or_default() += 1;
        }
        counts
    }

    pub(crate) fn list_connections(&self, address: Ipv4Addr) -> Vec<Connection> {
        let state = self.0.lock();
        let connections = state.entries.values().map(|entry| entry.connection);
        connections.filter(|connection| *connection.server.ip() == address).collect()
    }

    /// Sends a TCP reset on each connection to `addresses`. Its next read or write then fails.
    pub fn reset_connections(&self, addresses: &[Ipv4Addr]) {
        if addresses.is_empty() {
            return;
        }
        // A socket leaves the registry before it closes, so the lock keeps each descriptor open.
        for Entry { connection, socket } in self.0.lock().entries.values() {
            if addresses.contains(connection.server.ip()) {
                reset_connection(*socket);
            }
        }
    }

    /// Returns the connections that opened after `cursor`. A mirror does not learn of closed ones,
    /// because a tickle ACK to them is harmless. It starts again when they outnumber the open ones.
    pub(crate) fn read_page(&self, cursor: ConnectionCursor) -> ConnectionPage {
        let state = self.0.lock();
        let is_restart = cursor.registry_id != state.registry_id
            || cursor.mirrored_count > 2 * state.entries.len() + MAX_PAGE_LENGTH;
        let start = ConnectionCursor { registry_id: state.registry_id, ..Default::default() };
        let mut cursor = if is_restart { start } else { cursor };
        let mut connections = Vec::new();
        for (entry_id, entry) in state.entries.range(cursor.next_entry_id..).take(MAX_PAGE_LENGTH) {
            connections.push(entry.connection);
            cursor.next_entry_id = entry_id + 1;
            cursor.mirrored_count += 1;
        }
        ConnectionPage { is_restart, connections, cursor }
    }
}

struct Registration {
    registry: ConnectionRegistry,
    entry_id: u64,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.lock().entries.remove(&self.entry_id);
    }
}

/// A socket that is in a [`ConnectionRegistry`] until it is dropped.
pub struct TrackedSocket<S> {
    /// Declared first, so that it is dropped while `socket` is still open.
    _registration: Option<Registration>,
    socket: S,
}

impl<S> TrackedSocket<S> {
    pub fn get_ref(&self) -> &S {
        &self.socket
    }

    pub fn get_mut(&mut self) -> &mut S {
        &mut self.socket
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ConnectionCursor {
    registry_id: u32,
    next_entry_id: u64,
    mirrored_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ConnectionPage {
    is_restart: bool,
    connections: Vec<Connection>,
    cursor: ConnectionCursor,
}

/// The connections of one peer, and some that it has closed.
#[derive(Default)]
pub(crate) struct ConnectionMirror {
    pub cursor: ConnectionCursor,
    /// The last page was full, so the peer may have more.
    pub is_behind: bool,
    connections: Vec<Connection>,
}

impl ConnectionMirror {
    /// Returns the connections of the peer's previous process, if `page` is from a new one.
    pub fn apply_page(&mut self, page: ConnectionPage) -> Vec<Connection> {
        let mut orphans = Vec::new();
        if page.cursor.registry_id != self.cursor.registry_id {
            orphans = std::mem::take(&mut self.connections);
        } else if page.is_restart {
            self.connections = Vec::new();
        }
        (self.cursor, self.is_behind) = (page.cursor, page.connections.len() == MAX_PAGE_LENGTH);
        self.connections.extend(page.connections);
        orphans
    }

    pub fn list_connections(&self, address: Ipv4Addr) -> impl Iterator<Item = Connection> {
        self.connections
            .iter()
            .copied()
            .filter(move |connection| *connection.server.ip() == address)
    }
}
