//! The identity of one connection, and the registry through which its node signals it.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Context;
use std::time::Duration;

use cellswarm_api::ClientState;
use cellswarm_control::Credential;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::MqttServer;
use crate::client_list::{ClientPosition, ConnectionReport};
use crate::drops::DropReason;
use crate::epoch::ConnectionEpoch;
use crate::session_store::{ClientIdentity, ClientKey, LastContact, Owner, SessionRecord};
use crate::shedding::ConnectionLoad;

#[derive(Clone, Copy)]
pub enum Signal {
    /// Another connection or a sweep may have replaced the owner of the record.
    VerifyOwnership = 1,
    CatalogChanged = 2,
    Shutdown = 4,
    /// The node sees no majority of the members.
    Isolated = 8,
    /// The node has lost its floating addresses, and resets their connections next.
    CutOff = 16,
    /// The client has a later connection, which its record may lack.
    Superseded = 32,
    /// Like `VerifyOwnership`, for the connections with a will or a persistent session.
    VerifyStatefulOwnership = 64,
    /// The same for the other connections, whose records matter only to their successors.
    VerifyStatelessOwnership = 128,
    /// The connection is a candidate of a round of shedding.
    ShedIfIdle = 256,
}

struct Signals {
    pending: AtomicU16,
    waker: AtomicWaker,
    /// Empty until the connection is accepted.
    epoch: OnceLock<ConnectionEpoch>,
    client_label: Arc<str>,
    credential: Arc<Credential>,
    start_time: Instant,
    /// From `start_time` to the last packet.
    last_contact_ms: AtomicU64,
    /// The packets from the client in this round of shedding.
    packet_count: AtomicU32,
    is_persistent: AtomicBool,
    is_closed: AtomicBool,
}

impl Signals {
    fn raise_signal(&self, signal: Signal) {
        self.pending.fetch_or(signal as u16, Ordering::AcqRel);
        self.waker.wake();
    }

    fn get_identity(&self) -> ClientIdentity {
        ClientIdentity {
            client_id: self.client_label.to_string(),
            token_name: self.credential.name().into(),
        }
    }

    fn get_idle_time(&self) -> Duration {
        let last_contact = Duration::from_millis(self.last_contact_ms.load(Ordering::Relaxed));
        self.start_time.elapsed().saturating_sub(last_contact)
    }
}

/// The authenticated connections of a node. A client has several while one replaces another.
#[derive(Default)]
pub struct Registry(Mutex<HashMap<ClientKey, ClientSignals>>);

type ClientSignals = SmallVec<[Arc<Signals>; 1]>;

impl Registry {
    pub fn contains_client(&self, client_key: ClientKey) -> bool {
        self.0.lock().contains_key(&client_key)
    }

    /// True if the client is connecting, or has a connection with an epoch above `epoch`.
    pub fn has_later_connection(&self, client_key: ClientKey, epoch: ConnectionEpoch) -> bool {
        let clients = self.0.lock();
        let mut connections = clients.get(&client_key).into_iter().flatten();
        connections.any(|signals| signals.epoch.get().is_none_or(|&other| other > epoch))
    }

    pub fn get_latest_epoch(&self, client_key: ClientKey) -> Option<ConnectionEpoch> {
        let clients = self.0.lock();
        clients.get(&client_key)?.iter().filter_map(|signals| signals.epoch.get().copied()).max()
    }

    /// Reports the accepted connections of the clients in `range`.
    pub fn list_connections(
        &self,
        range: &RangeInclusive<ClientPosition>,
    ) -> Vec<ConnectionReport> {
        let (clients, mut reports) = (self.0.lock(), Vec::new());
        for (&client_key, connections) in clients.iter() {
            let accepted = connections.iter().filter(|signals| signals.epoch.get().is_some());
            let listed = accepted.filter(|_| range.contains(&client_key.into()));
            reports.extend(listed.map(|signals| ConnectionReport {
                client_key,
                identity: signals.get_identity(),
                is_open: !signals.is_closed.load(Ordering::Relaxed),
                is_persistent: signals.is_persistent.load(Ordering::Relaxed),
                idle_ms: signals.get_idle_time().as_millis() as u64,
            }));
        }
        reports
    }

    /// Returns the load of each open connection in the `duration` since the previous call.
    pub fn take_connection_loads(&self, duration: Duration) -> Vec<ConnectionLoad> {
        let (clients, now, mut loads) = (self.0.lock(), Instant::now(), Vec::new());
        for (&client_key, connections) in clients.iter() {
            let open =
                connections.iter().filter(|signals| !signals.is_closed.load(Ordering::Relaxed));
            loads.extend(open.map(|signals| ConnectionLoad {
                client_key,
                packet_rate: signals.packet_count.swap(0, Ordering::Relaxed) as f32
                    / duration.as_secs_f32(),
                age: now - signals.start_time,
            }));
        }
        loads
    }

    /// Signals the client's connections whose epoch is below `epoch`.
    pub fn signal_earlier_connections(&self, client_key: ClientKey, epoch: ConnectionEpoch) {
        let clients = self.0.lock();
        let connections = clients.get(&client_key).into_iter().flatten();
        connections
            .filter(|signals| signals.epoch.get().is_some_and(|&other| other < epoch))
            .for_each(|signals| signals.raise_signal(Signal::Superseded));
    }

    pub fn signal_client(&self, client_key: ClientKey, signal: Signal) {
        let clients = self.0.lock();
        clients
            .get(&client_key)
            .into_iter()
            .flatten()
            .for_each(|signals| signals.raise_signal(signal));
    }

    pub fn signal_all_clients(&self, signal: Signal) {
        self.0.lock().values().flatten().for_each(|signals| signals.raise_signal(signal));
    }
}

/// It is in the registry from before it claims its record until it has released it.
pub struct Session {
    pub server: Arc<MqttServer>,
    pub credential: Arc<Credential>,
    pub client_key: ClientKey,
    /// The start of the client ID, for logs.
    pub client_label: Arc<str>,
    /// False if this node has assigned the client ID.
    pub has_client_id: bool,
    /// True if CONNACK reported a session without the record, and the client has not subscribed since.
    pub relies_on_stored_session: AtomicBool,
    /// True if CONNACK reported a session although neither a replica of the record nor the zone answered.
    pub lacks_zone_copy: AtomicBool,
    signals: Arc<Signals>,
}

impl Session {
    pub fn new(
        server: Arc<MqttServer>,
        credential: Arc<Credential>,
        swarm_id: u64,
        client_id: &str,
    ) -> Self {
        let has_client_id = !client_id.is_empty();
        let client_id = match has_client_id {
            true => client_id,
            false => &format!("auto-{:016x}", rand::random::<u64>()),
        };
        let client_key = ClientKey::new(swarm_id, credential.catalog_key(), client_id);
        let client_label = Arc::<str>::from(format!("{client_id:.80}"));
        let signals = Arc::new(Signals {
            pending: 0.into(),
            waker: AtomicWaker::new(),
            epoch: OnceLock::new(),
            client_label: client_label.clone(),
            credential: credential.clone(),
            start_time: Instant::now(),
            last_contact_ms: 0.into(),
            packet_count: 0.into(),
            is_persistent: false.into(),
            is_closed: false.into(),
        });
        server.registry.0.lock().entry(client_key).or_default().push(signals.clone());
        Self {
            server,
            credential,
            client_key,
            client_label,
            has_client_id,
            relies_on_stored_session: false.into(),
            lacks_zone_copy: false.into(),
            signals,
        }
    }

    pub fn record_acceptance(&self, epoch: ConnectionEpoch, is_persistent: bool) {
        self.signals.is_persistent.store(is_persistent, Ordering::Relaxed);
        _ = self.signals.epoch.set(epoch);
    }

    pub fn record_contact(&self, now: Instant) {
        let elapsed_ms = (now - self.signals.start_time).as_millis() as u64;
        self.signals.last_contact_ms.store(elapsed_ms, Ordering::Relaxed);
    }

    pub fn record_packet(&self, now: Instant) {
        self.signals.packet_count.fetch_add(1, Ordering::Relaxed);
        self.record_contact(now);
    }

    pub fn record_close(&self) {
        self.signals.is_closed.store(true, Ordering::Relaxed);
    }

    pub fn get_identity(&self) -> ClientIdentity {
        self.signals.get_identity()
    }

    pub fn build_last_contact(&self, state: ClientState, owner: &Owner) -> LastContact {
        let clock = self.server.control.node().read_clock();
        LastContact::new(state, owner, &clock, self.signals.get_idle_time())
    }

    pub fn get_record(&self) -> SessionRecord {
        SessionRecord { control: self.server.control.clone(), client_key: self.client_key }
    }

    /// True if the client has opened a later connection to this node.
    pub fn has_successor(&self) -> bool {
        let clients = self.server.registry.0.lock();
        clients[&self.client_key].last().is_some_and(|last| !Arc::ptr_eq(last, &self.signals))
    }

    /// Makes the client's other connections on this node check their ownership.
    pub fn signal_other_connections(&self) {
        let clients = self.server.registry.0.lock();
        let others =
            clients[&self.client_key].iter().filter(|signals| !Arc::ptr_eq(signals, &self.signals));
        others.for_each(|signals| signals.raise_signal(Signal::VerifyOwnership));
    }

    /// Returns the signals that were raised since the last call.
    pub fn take_signals(&self, context: &Context) -> impl Iterator<Item = Signal> + use<> {
        self.signals.waker.register(context.waker());
        let pending = self.signals.pending.swap(0, Ordering::AcqRel);
        let signals = [
            Signal::Superseded,
            Signal::Shutdown,
            Signal::CatalogChanged,
            Signal::VerifyOwnership,
            Signal::VerifyStatefulOwnership,
            Signal::VerifyStatelessOwnership,
            Signal::Isolated,
            Signal::CutOff,
            Signal::ShedIfIdle,
        ];
        signals.into_iter().filter(move |&signal| pending & signal as u16 != 0)
    }

    pub fn record_dropped_publish(&self, topic: &str, reason: &DropReason) {
        self.server.record_dropped_publish(&self.client_label, topic, reason);
    }

    pub fn record_skipped_delivery(&self, topic: &str, reason: &DropReason) {
        self.server.metrics.record_skipped_delivery(reason.name);
        self.server.drops.lock().record_drop(&self.client_label, topic, reason);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let mut clients = self.server.registry.0.lock();
        let connections = clients.entry(self.client_key).or_default();
        connections.retain(|signals| !Arc::ptr_eq(signals, &self.signals));
        if connections.is_empty() {
            clients.remove(&self.client_key);
        }
    }
}
