//! Ends the connections of failed nodes, runs due wills, and deletes the records of ended sessions.
//!
//! Rendezvous hashing assigns each shard to one live node, which sweeps it after every change of
//! the membership. A node also sweeps for its own clients' delayed wills. Concurrent sweeps are
//! safe, because each write is conditional and a will has a fixed message ID.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode, ReplicaId};
use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    ClientKey, KeyKind, Owner, Record, SHARD_COUNT, decode_value, encode_value, scan_shard,
};
use crate::MqttServer;
use crate::will::Will;

/// Gives a failed node's clients time to reconnect, which discards their wills.
const RECONNECTION_GRACE_PERIOD: Duration = Duration::from_secs(3);
const PERIODIC_SWEEP_INTERVAL: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_OPERATIONS: usize = 8;

/// The time of the next sweep of each shard by this node.
pub struct Sweeper([watch::Sender<Option<Instant>>; SHARD_COUNT]);

impl Default for Sweeper {
    fn default() -> Self {
        Self(std::array::from_fn(|_| watch::Sender::default()))
    }
}

impl Sweeper {
    /// Sweeps the shard after `delay`, or earlier.
    pub fn schedule_sweep(&self, shard_index: usize, delay: Duration) {
        let time = Instant::now() + delay;
        self.0[shard_index]
            .send_modify(|next| *next = Some(next.map_or(time, |next| next.min(time))));
    }

    async fn wait_until_due(&self, shard_index: usize) {
        let mut next = self.0[shard_index].subscribe();
        loop {
            let time = *next.borrow_and_update();
            match time {
                None => drop(next.changed().await),
                Some(time) if timeout_at(time, next.changed()).await.is_err() => break,
                Some(_) => {}
            }
        }
        self.0[shard_index].send_replace(None);
    }
}

pub fn start_sweeps(server: &Arc<MqttServer>) {
    tokio::spawn(schedule_assigned_shards(server.clone()));
    for index in 0..SHARD_COUNT {
        tokio::spawn(Shard { server: server.clone(), index }.run_sweeps());
    }
}

async fn schedule_assigned_shards(server: Arc<MqttServer>) {
    let mut members = server.control.node().watch_members();
    loop {
        sleep(RECONNECTION_GRACE_PERIOD).await;
        // A change during the sleep remains unseen, so it causes a further round.
        for index in (0..SHARD_COUNT).filter(|&index| is_assigned(&server, index)) {
            server.sweeper.schedule_sweep(index, Duration::ZERO);
        }
        if let Ok(Err(_)) = timeout(PERIODIC_SWEEP_INTERVAL, members.changed()).await {
            return;
        }
    }
}

fn is_assigned(server: &MqttServer, shard_index: usize) -> bool {
    let members = server.control.get_members();
    let live_nodes =
        members.iter().filter(|member| member.is_alive()).map(|member| member.profile.replica);
    live_nodes.max_by_key(|node| xxh3_64_with_seed(&node.0.to_le_bytes(), shard_index as u64))
        == Some(server.control.node().get_replica_id())
}

impl Owner {
    /// False if gossip reports that the node of the connection has failed or restarted.
    pub(super) fn is_process_alive(&self, server: &MqttServer) -> bool {
        server.control.get_members().iter().any(|member| {
            member.is_alive()
                && (member.profile.replica, member.incarnation.boot_count)
                    == (self.node, self.boot_count)
        })
    }
}

struct Shard {
    server: Arc<MqttServer>,
    index: usize,
}

impl Shard {
    async fn run_sweeps(self) {
        let mut last_complete_sweep = Instant::now();
        loop {
            self.server.sweeper.wait_until_due(self.index).await;
            if self.server.control.get_genesis().is_err() {
                continue;
            }
            let is_complete = last_complete_sweep.elapsed() >= PERIODIC_SWEEP_INTERVAL;
            match Box::pin(self.sweep_records(is_complete)).await {
                Ok(()) if is_complete => last_complete_sweep = Instant::now(),
                Ok(()) => {}
                Err(error) => {
                    tracing::debug!(shard = self.index, %error, "cannot sweep MQTT sessions");
                    self.server.sweeper.schedule_sweep(self.index, RETRY_INTERVAL);
                }
            }
        }
    }

    /// A complete sweep also asks the nodes that have not failed, because a node stops trying to
    /// record a disconnection while the shard is unavailable.
    async fn sweep_records(&self, is_complete: bool) -> Result<(), CellError> {
        let server = &self.server;
        let (is_assigned, local_node) =
            (is_assigned(server, self.index), server.control.node().get_replica_id());
        let (mut ended, mut connected) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (key, value) in
            scan_shard(&server.control, self.index, encode_value(&KeyKind::Owner)).await?
        {
            let (client_key, owner): (ClientKey, Owner) =
                (decode_value(&key)?, decode_value(&value)?);
            if !is_assigned && owner.node != local_node {
                continue;
            } else if owner.disconnect_time.is_some() {
                ended.push((client_key, owner));
            } else if is_complete || owner.node == local_node || !owner.is_process_alive(server) {
                connected.entry(owner.node).or_default().push((client_key, owner));
            }
        }
        let queries = stream::iter(connected).map(|(node, owners)| self.select_ended(node, owners));
        ended.extend(queries.buffer_unordered(4 * MAX_CONCURRENT_OPERATIONS).concat().await);
        ended.sort_by_key(|(_, owner)| owner.will_delay_seconds.is_none());
        let results =
            stream::iter(ended).map(|(client_key, owner)| self.settle_record(client_key, owner));
        let results: Vec<_> = results.buffer_unordered(MAX_CONCURRENT_OPERATIONS).collect().await;
        // A conflict means that the client has reconnected, or that another sweep was first.
        let mut errors = results.into_iter().filter_map(Result::err);
        errors.find(|error| error.code != ErrorCode::Conflict).map_or(Ok(()), Err)
    }

    /// Returns those of `owners` whose connection `node` no longer holds.
    async fn select_ended(
        &self,
        node: ReplicaId,
        mut owners: Vec<(ClientKey, Owner)>,
    ) -> Vec<(ClientKey, Owner)> {
        let clients = owners.iter().map(|(client_key, _)| *client_key).collect();
        match self.server.query_connected_clients(node, clients).await {
            Ok(connected) => owners.retain(|(client_key, _)| !connected.contains(client_key)),
            Err(_) if self.server.is_isolated() => owners.clear(),
            Err(_) => owners.retain(|(_, owner)| !owner.is_process_alive(&self.server)),
        }
        owners
    }

    /// Does whatever is due for a record whose connection has ended.
    async fn settle_record(&self, client_key: ClientKey, stored: Owner) -> Result<(), CellError> {
        let server = &self.server;
        let record = Record { control: server.control.clone(), client_key };
        let clock = server.control.node().read_clock();
        let owner = Owner {
            disconnect_time: stored.disconnect_time.or(Some(clock.get_instant())),
            ..stored
        };
        if owner != stored {
            record.replace_owner(&stored, &owner).await?;
            server.notify_previous_owner(owner.node, client_key);
        }
        match owner.get_remaining_will_delay(&clock) {
            Some(delay) if !delay.is_zero() => {
                server.sweeper.schedule_sweep(self.index, delay);
                Ok(())
            }
            Some(_) => {
                let will: Option<Will> = record.read_value(KeyKind::Will).await?;
                // The will that was read belongs to `owner` only if that is still the owner.
                record.verify_owner(&owner).await?;
                if let Some(will) = will {
                    will.run_calls(server, client_key, owner.epoch, clock.swarm_time).await?;
                }
                record.replace_owner(&owner, &Owner { will_delay_seconds: None, ..owner }).await
            }
            None if owner.is_deletable(&clock) => record.delete_record(&owner).await,
            None => Ok(()),
        }
    }
}
