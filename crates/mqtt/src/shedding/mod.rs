//! Sends devices away from a node that has far more device load than its peers, and has been short of CPU.
//!
//! A device that can reach several nodes stays wherever its last reconnection took it, so each reboot
//! adds devices to the other boards. `policy` selects candidates in rounds. A candidate's connection
//! closes only at a moment when nothing is in progress. See journal/device-shedding.md.

mod policy;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cellswarm_membership::Mode;
use cellswarm_types::EventBatch;
use futures_util::future::join_all;
use parking_lot::Mutex;
pub use policy::{ConnectionLoad, DeviceLoad};
use policy::{ROUND_INTERVAL, SheddingPolicy};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::MqttServer;
use crate::session::Signal;
use crate::session_store::ClientKey;

/// The will of a shed client runs only if it has not connected again within this time.
pub const RECONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for which a shed connection is read, until the client closes its side.
pub const CLIENT_CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
const SAMPLED_PEER_COUNT: usize = 12;
const UTILIZATION_SAMPLES_PER_ROUND: u32 = 5;

/// The progress of one connection.
#[derive(Clone, Copy, PartialEq)]
pub enum SheddingState {
    NotSelected,
    /// It closes once nothing is in progress, if the round still has room.
    Candidate,
    /// The node has closed its side. `is_skipping` is set from the first publish that it cannot acknowledge.
    Closing {
        deadline: Instant,
        is_skipping: bool,
    },
}

/// A superset of some cell types, with one bit for the hash of each name.
#[derive(Clone, Copy, Default)]
pub struct CellTypeMask(u64);

#[derive(Default)]
pub struct Shedder {
    policy: Mutex<SheddingPolicy>,
    /// The [`CellTypeMask`] of the types that this node knows to emit one-shot commands.
    command_types: AtomicU64,
}

impl Shedder {
    pub fn get_load(&self) -> DeviceLoad {
        self.policy.lock().get_load()
    }

    /// Returns true if the client's connection must now close.
    pub fn try_shed_client(&self, now: Instant, client_key: ClientKey) -> bool {
        self.policy.lock().try_shed_client(now, client_key)
    }

    /// Adds the type of the batch's cell to `types`. A feed's first batch names the cell's waiting commands.
    pub fn record_batch(&self, batch: &EventBatch, types: &mut CellTypeMask) {
        let bit = 1 << (xxh3_64(batch.cell.type_name().as_bytes()) % u64::from(u64::BITS));
        types.0 |= bit;
        if !(batch.last_commands.is_empty() && batch.expired_commands.is_empty())
            || batch.events.iter().any(|event| !event.is_retained)
        {
            self.command_types.fetch_or(bit, Ordering::Relaxed);
        }
    }

    pub fn has_command_type(&self, types: CellTypeMask) -> bool {
        self.command_types.load(Ordering::Relaxed) & types.0 != 0
    }
}

impl MqttServer {
    pub(crate) async fn run_shedding_rounds(self: Arc<Self>) {
        let mut start_time = Instant::now();
        loop {
            let mut utilization = 0.0;
            for _ in 0..UTILIZATION_SAMPLES_PER_ROUND {
                sleep(ROUND_INTERVAL / UTILIZATION_SAMPLES_PER_ROUND).await;
                utilization +=
                    self.control.node().get_utilization() / UTILIZATION_SAMPLES_PER_ROUND as f32;
            }
            let now = Instant::now();
            let duration = now - std::mem::replace(&mut start_time, now);
            let connections = self.registry.take_connection_loads(duration);
            let packet_rate = connections.iter().map(|connection| connection.packet_rate).sum();
            let load = DeviceLoad { packet_rate, utilization };
            // The devices that a returning node receives would delay its catch-up.
            let may_shed = self.shedder.policy.lock().record_load(now, load)
                && !self.is_recovering()
                && !self.has_member_recently_returned();
            let peer_loads = if may_shed { self.sample_peer_loads().await } else { Vec::new() };
            let candidates = self.shedder.policy.lock().start_round(now, &peer_loads, &connections);
            for client_key in candidates {
                self.registry.signal_client(client_key, Signal::ShedIfIdle);
            }
        }
    }

    /// Asks random active members of this node's zone, since the devices of a zone stay in it.
    async fn sample_peer_loads(&self) -> Vec<DeviceLoad> {
        let (node, members) = (self.control.node(), self.control.swarm.get_members());
        let (replica, zone) = (node.get_replica_id(), node.get_zone());
        let peers = members.iter().filter(|member| {
            member.is_alive()
                && member.mode == Mode::Active
                && member.profile.replica != replica
                && member.profile.zone == zone
        });
        let peers = peers.map(|member| member.profile.replica);
        let peers = peers.sample(&mut rand::rng(), SAMPLED_PEER_COUNT);
        let queries = Vec::from_iter(peers.into_iter().map(|peer| self.query_device_load(peer)));
        join_all(queries).await.into_iter().flatten().collect()
    }
}
