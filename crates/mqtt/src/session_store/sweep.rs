//! Ends the connections of failed nodes, runs due wills, and deletes the records of ended sessions.
//!
//! Rendezvous hashing assigns each shard to one live node, which sweeps it after every change of
//! the membership. A node also sweeps the records of its own clients, for their delayed wills. It
//! reads those singly, because after an outage all nodes would otherwise scan all shards. Concurrent
//! sweeps are safe, because each write is conditional and a will has a fixed message ID.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::ClientState;
use cellswarm_membership::{MIN_ZONE_MAJORITY, Mode};
use cellswarm_types::{CellError, ErrorCode, ReplicaId};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::contacts::remove_expired_contacts;
use super::local_wills::store_abandoned_entries;
use super::{ClientKey, KeyKind, LastContact, Owner, SHARD_COUNT, SessionRecord, list_owners};
use crate::MqttServer;
use crate::retry::draw_recovery_delay;
use crate::will::{EndedConnection, Will};

/// Gives a failed node's clients time to reconnect, which discards their wills.
pub(super) const RECONNECTION_GRACE_PERIOD: Duration = Duration::from_secs(3);
const PERIODIC_SWEEP_INTERVAL: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_OPERATIONS: usize = 8;
/// For more clients, a sweep scans the shard.
const MAX_SINGLE_READS: usize = 8;

struct SweepRequest {
    time: Instant,
    /// Holds at most one more than [`MAX_SINGLE_READS`].
    clients: Vec<ClientKey>,
    /// False if no will can be due, so that the sweep may wait for the end of a recovery.
    is_urgent: bool,
}

/// The next sweep of each shard by this node.
pub struct Sweeper([watch::Sender<Option<SweepRequest>>; SHARD_COUNT]);

impl Default for Sweeper {
    fn default() -> Self {
        Self(std::array::from_fn(|_| watch::Sender::default()))
    }
}

impl Sweeper {
    /// Sweeps the record of the client after `delay`, or earlier.
    pub fn schedule_client_sweep(&self, client_key: ClientKey, delay: Duration) {
        self.schedule_sweep(client_key.get_shard_index(), &[client_key], delay, true);
    }

    /// Sweeps the record of a client whose connection has ended unrecorded.
    pub fn schedule_abandoned_sweep(&self, client_key: ClientKey, has_will: bool) {
        self.schedule_sweep(client_key.get_shard_index(), &[client_key], Duration::ZERO, has_will);
    }

    fn schedule_sweep(
        &self,
        shard_index: usize,
        clients: &[ClientKey],
        delay: Duration,
        is_urgent: bool,
    ) {
        let time = Instant::now() + delay;
        self.0[shard_index].send_modify(|next| {
            let next = next.get_or_insert(SweepRequest { time, clients: Vec::new(), is_urgent });
            next.is_urgent |= is_urgent;
            next.time = next.time.min(time);
            for client_key in clients {
                if next.clients.len() <= MAX_SINGLE_READS && !next.clients.contains(client_key) {
                    next.clients.push(*client_key);
                }
            }
        });
    }

    async fn wait_until_due(&self, shard_index: usize) -> SweepRequest {
        let mut next = self.0[shard_index].subscribe();
        loop {
            let time = next.borrow_and_update().as_ref().map(|request| request.time);
            match time {
                None => drop(next.changed().await),
                Some(time) if timeout_at(time, next.changed()).await.is_err() => break,
                Some(_) => {}
            }
        }
        self.0[shard_index].send_replace(None).expect("only this task removes the request")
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
            server.sweeper.schedule_sweep(index, &[], Duration::ZERO, true);
        }
        if let Ok(Err(_)) = timeout(PERIODIC_SWEEP_INTERVAL, members.changed()).await {
            return;
        }
    }
}

fn is_assigned(server: &MqttServer, shard_index: usize) -> bool {
    let members = server.control.swarm.get_members();
    let live_nodes =
        members.iter().filter(|member| member.is_alive()).map(|member| member.profile.replica);
    live_nodes.max_by_key(|node| xxh3_64_with_seed(&node.0.to_le_bytes(), shard_index as u64))
        == Some(server.control.node().get_replica_id())
}

impl Owner {
    /// False if gossip reports that the node of the connection has failed or restarted.
    pub(super) fn is_process_alive(&self, server: &MqttServer) -> bool {
        server.control.swarm.get_members().iter().any(|member| {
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
            let sweeper = &self.server.sweeper;
            let SweepRequest { clients, is_urgent, .. } = sweeper.wait_until_due(self.index).await;
            if self.server.control.swarm.get_genesis().is_err() {
                continue;
            } else if !is_urgent && self.server.is_recovering() {
                sweeper.schedule_sweep(self.index, &clients, draw_recovery_delay(), false);
                continue;
            }
            let is_complete = last_complete_sweep.elapsed() >= PERIODIC_SWEEP_INTERVAL;
            match Box::pin(self.sweep_records(&clients, is_complete)).await {
                Ok(()) if is_complete => last_complete_sweep = Instant::now(),
                Ok(()) => {}
                Err(error) => {
                    tracing::debug!(shard = self.index, %error, "cannot sweep MQTT sessions");
                    sweeper.schedule_sweep(self.index, &clients, RETRY_INTERVAL, is_urgent);
                }
            }
        }
    }

    /// Returns the owners of at least `clients`, and all owners if `is_assigned`.
    async fn read_owners(
        &self,
        clients: &[ClientKey],
        is_assigned: bool,
    ) -> Result<Vec<(ClientKey, Owner)>, CellError> {
        let (control, mut owners) = (&self.server.control, Vec::new());
        if is_assigned || clients.len() > MAX_SINGLE_READS {
            owners = list_owners(control, self.index, &[]).await?;
        } else {
            for &client_key in clients {
                let record = SessionRecord { control: control.clone(), client_key };
                let owner = record.read_owner().await?;
                owners.extend(owner.map(|owner| (client_key, owner)));
            }
        }
        Ok(owners)
    }

    /// A complete sweep also asks the nodes that have not failed, because a node stops trying to
    /// record a disconnection while the shard is unavailable.
    async fn sweep_records(
        &self,
        clients: &[ClientKey],
        is_complete: bool,
    ) -> Result<(), CellError> {
        let server = &self.server;
        let (is_assigned, local_node) =
            (is_assigned(server, self.index), server.control.node().get_replica_id());
        let mut all_clients = store_abandoned_entries(server, self.index).await?;
        all_clients.retain(|client_key| !clients.contains(client_key));
        all_clients.extend(clients);
        let (mut ended, mut connected) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let owners = self.read_owners(&all_clients, is_assigned).await?;
        let owned_clients = (is_assigned && is_complete).then(|| {
            let clock = server.control.node().read_clock();
            let retained = owners.iter().filter(|(_, owner)| !owner.is_deletable(&clock));
            HashSet::from_iter(retained.map(|(client_key, _)| *client_key))
        });
        for (client_key, owner) in owners {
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
        let mut results: Vec<_> =
            results.buffer_unordered(MAX_CONCURRENT_OPERATIONS).collect().await;
        if let Some(owned_clients) = owned_clients {
            results
                .push(remove_expired_contacts(&server.control, self.index, &owned_clients).await);
        }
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
            Err(_) if self.server.control.node().is_in_minority() => owners.clear(),
            Err(_) if self.may_serve_in_zone(node).await => owners.clear(),
            Err(_) => owners.retain(|(_, owner)| !owner.is_process_alive(&self.server)),
        }
        owners
    }

    /// True if the silent `node` may still serve its clients, in a zone that is cut off.
    async fn may_serve_in_zone(&self, node: ReplicaId) -> bool {
        let (server, members) = (&self.server, self.server.control.swarm.get_members());
        let Some(zone) = server.find_zone(node) else { return false };
        let peers = members.iter().filter(|member| {
            member.profile.zone.as_ref() == Some(&zone) && member.mode != Mode::Removed
        });
        if peers.clone().count() < MIN_ZONE_MAJORITY {
            return false;
        }
        // Gossip reports the members of a zone one by one, at a cut and at a heal.
        let live_peers = peers.filter(|peer| peer.is_alive() && peer.profile.replica != node);
        let query_node = |peer| server.query_connected_clients(peer, Vec::new());
        let peers = Vec::from_iter(live_peers.map(|peer| peer.profile.replica));
        let replies = join_all(peers.into_iter().take(MAX_CONCURRENT_OPERATIONS).map(query_node));
        if replies.await.iter().all(Result::is_err) {
            return true;
        }
        sleep(RECONNECTION_GRACE_PERIOD).await;
        query_node(node).await.is_ok()
    }

    /// Does whatever is due for a record whose connection has ended.
    async fn settle_record(&self, client_key: ClientKey, stored: Owner) -> Result<(), CellError> {
        let server = &self.server;
        let record = SessionRecord { control: server.control.clone(), client_key };
        let clock = server.control.node().read_clock();
        let owner = Owner {
            disconnect_time: stored.disconnect_time.or(Some(clock.get_instant())),
            ..stored
        };
        if owner != stored {
            let contact = LastContact::new(ClientState::Lost, &owner, &clock, Duration::ZERO);
            record.replace_owner(&stored, &owner, Some(contact)).await?;
            server.notify_previous_owner(owner.node, client_key);
        }
        match owner.get_remaining_will_delay(&clock) {
            Some(delay) if !delay.is_zero() => {
                server.sweeper.schedule_client_sweep(client_key, delay);
                Ok(())
            }
            Some(_) => {
                let will: Option<Will> = record.read_value(KeyKind::Will).await?;
                // The will that was read belongs to `owner` only if that is still the owner, which
                // each of the following steps checks.
                if let Some(will) = will {
                    let (epoch, owner) = (owner.epoch, Some(owner));
                    let connection = EndedConnection { client_key, epoch, owner, end_time: None };
                    will.run_calls(server, &connection).await?;
                }
                record
                    .replace_owner(&owner, &Owner { will_delay_seconds: None, ..owner }, None)
                    .await
            }
            None if owner.is_deletable(&clock) => record.delete_record(&owner, true).await,
            None => Ok(()),
        }
    }
}
