//! The public interface of the state machine. `receive` dispatches datagrams, `gossip` drives
//! membership, `genesis` starts the protocol, `time` drives the clocks, and `persistence` schedules
//! the named files. `rollback_check` decides when a restarted node may vote.

mod domain_replicas;
mod genesis;
mod gossip;
mod health;
mod persistence;
mod receive;
mod recovery;
mod rollback_check;
mod subscriptions;
mod time;
mod versions;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_membership::{Membership, ProfileError};
use cellswarm_protocol::{
    Environment, OfferedCall, OverloadPolicy, Precheck, Protocol, ReplicaSummary,
};
use cellswarm_storage::{Command, Origin, StorageEvent};
use cellswarm_transport::{SwarmKey, Transport};
use cellswarm_types::{CellError, Engine, Request, RunOutcome, SinkOutcome, SinkSendId, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::calls::PeerCalls;
use crate::clock::NodeClock;
use crate::context::Context;
use crate::disk::DiskQueue;
use crate::handshake::LocalState;
use crate::health::HealthMonitor;
use crate::quorum_check::QuorumCheck;
use crate::versions::{Refusal, VersionState};
use crate::witness::WitnessTable;
use crate::{CallId, Event, IncomingCall, PeerCall, Settings, Statistics, StopReason, StoredState};
use domain_replicas::DomainReplicaCounter;
use genesis::GenesisState;
use gossip::GossipState;
use persistence::FileSchedule;
use rollback_check::RollbackCheck;

/// One boot of one node. The driver owns the socket, the store and the clock, and repeats:
///
/// 1. Call [`Self::start_batch`], provide any number of inputs, and call [`Self::finish_batch`].
/// 2. Drain [`Self::get_storage_commands`], [`Self::poll_transmit`] and [`Self::poll_event`].
/// 3. End the boot if [`Self::get_stop_reason`] is set. Its pending requests get no result.
/// 4. Wait for an input or for [`Self::get_next_timeout`].
pub struct Runtime<E> {
    context: Context<E>,
    /// `None` until the genesis record is durable.
    protocol: Option<Protocol>,
    calls: PeerCalls,
    genesis: GenesisState,
    gossip: GossipState,
    domain_replicas: DomainReplicaCounter,
    files: FileSchedule,
    rollback_check: RollbackCheck,
    rng: StdRng,
    /// Excludes the transport, whose timers also change in `poll_transmit`.
    next_timeout: Timestamp,
}

impl<E: Engine> Runtime<E> {
    /// `seed` determines the session keys, so it must be secret and must differ at each start.
    pub fn new(
        now: Timestamp,
        settings: Settings,
        stored: StoredState,
        engine: E,
        seed: [u8; 32],
    ) -> Result<Self, ProfileError> {
        let StoredState { recovered, genesis, members, observations, evidence, clock, versions } =
            stored;
        let files = FileSchedule::new(evidence.sequence);
        let absent_peers = evidence.absent_peers.clone();
        let witnesses = WitnessTable::new(observations.peers, evidence);
        let quorum_check = QuorumCheck::new(
            recovered.replica,
            absent_peers,
            &recovered.cells,
            &witnesses,
            settings.grace_period,
        );
        let Settings {
            profile,
            key,
            join_addresses,
            grace_period,
            value_cache_bytes,
            awake_replica_count,
            max_inbox_bytes,
            hot_ingress_count,
            prefix_quota,
        } = settings;
        assert_eq!(profile.replica, recovered.replica, "the profile names another replica ID");
        let mut rng = StdRng::from_seed(seed);
        let boot_count = recovered.boots.get_boot_count();
        let membership_settings = cellswarm_membership::Settings {
            join_addresses,
            grace_period,
            ..cellswarm_membership::Settings::new(profile, boot_count, rng.random())
        };
        let context = Context {
            replica: recovered.replica,
            local: LocalState {
                now,
                clock: NodeClock::new(now, observations.swarm_time, clock, rng.random()),
                boots: recovered.boots,
                synced_position: recovered.position,
                swarm_id: observations.swarm_id,
                is_initialized: false,
                witnesses,
                // A new replica ID has no votes to forget.
                is_disk_verified: recovered.origin != Origin::Existing,
                stop_reason: None,
                versions: VersionState::new(versions),
                refusal: Refusal::OtherSwarm,
            },
            engine,
            transport: Transport::new(recovered.replica, key, rng.random()),
            has_member_table: members.is_some(),
            membership: Membership::new(now, membership_settings, members)?,
            disk: DiskQueue::new(recovered.position),
            health: HealthMonitor::new(now, rng.random()),
            quorum_check,
            input_delay: Duration::ZERO,
            events: VecDeque::new(),
        };
        let mut runtime = Self {
            context,
            protocol: None,
            calls: PeerCalls::new(rng.random()),
            genesis: GenesisState::new(
                recovered.cells,
                value_cache_bytes,
                awake_replica_count,
                max_inbox_bytes,
                hot_ingress_count,
                prefix_quota,
            ),
            gossip: GossipState::default(),
            domain_replicas: DomainReplicaCounter::new(now),
            files,
            rollback_check: RollbackCheck::default(),
            rng,
            next_timeout: now,
        };
        runtime.genesis.damaged_cells = recovered.damaged_cells;
        runtime.context.publish_watermark();
        runtime.apply_written_versions();
        if let Some(genesis) = genesis {
            runtime.start_protocol(genesis.into());
        }
        Ok(runtime)
    }

    /// Sets the time of the following calls. `input_delay` is how long the batch's oldest input
    /// waited for the driver, or zero if that is unknown.
    pub fn start_batch(&mut self, now: Timestamp, input_delay: Duration) {
        let Context { local, membership, .. } = &mut self.context;
        local.now = now;
        membership.raise_swarm_time(local.get_swarm_time());
        self.context.input_delay = input_delay.max(now - self.next_timeout);
    }

    /// Reports that a further input of the batch has waited for `delay`.
    pub fn record_input_delay(&mut self, delay: Duration) {
        self.context.input_delay = self.context.input_delay.max(delay);
    }

    /// Ends in one [`Event::RequestCompleted`] within `timeout`.
    pub fn submit_request(
        &mut self,
        request_id: u64,
        request: Request,
        timeout: Duration,
        policy: OverloadPolicy,
    ) {
        let Some(protocol) = &mut self.protocol else {
            let error = self.create_uninitialized_error();
            return self.context.complete_request(request_id, Err(error));
        };
        protocol.submit_request(&mut self.context, request_id, request, timeout, policy);
    }

    /// Returns `None` until the swarm is initialized.
    pub fn precheck_calls(&mut self, calls: &[OfferedCall]) -> Option<Precheck> {
        Some(self.protocol.as_mut()?.precheck_calls(&mut self.context, calls))
    }

    /// After `Ok`, ends in one [`Event::CallCompleted`] within the call's timeout.
    pub fn start_call(&mut self, call: PeerCall) -> Result<CallId, CellError> {
        self.calls.start_call(&mut self.context, call)
    }

    pub fn answer_call(&mut self, call: IncomingCall, result: Result<Bytes, CellError>) {
        self.calls.answer_call(&mut self.context, call, result);
    }

    pub fn handle_storage_event(&mut self, event: StorageEvent) {
        let context = &mut self.context;
        match event {
            StorageEvent::Synced { position, .. } => {
                context.disk.handle_sync(context.local.now, position);
                context.local.synced_position = position;
                // The packet that carries a vote also carries the position of the vote's record.
                context.publish_watermark();
                if let Some(protocol) = &mut self.protocol {
                    protocol.handle_sync(context, position);
                }
            }
            StorageEvent::Loaded { cell, load_id, value } => {
                context.disk.handle_load(context.local.now);
                if let Some(protocol) = &mut self.protocol {
                    protocol.handle_loaded_value(context, cell, load_id, value);
                }
            }
            StorageEvent::PagesRead { read_id, bytes } => {
                context.disk.handle_load(context.local.now);
                if let Some(protocol) = &mut self.protocol {
                    protocol.handle_read_pages(context, read_id, bytes.as_deref());
                }
            }
            StorageEvent::Folded(bases) => {
                if let Some(protocol) = &mut self.protocol {
                    bases
                        .iter()
                        .for_each(|(cell, base)| protocol.handle_fold(context, *cell, base));
                }
            }
            StorageEvent::ValueDamaged { cell } => {
                if let Some(protocol) = &mut self.protocol {
                    protocol.handle_damaged_value(context, cell);
                }
            }
            StorageEvent::Failed(error) => {
                context.disk.handle_failure(&error);
                if error.is_corruption() {
                    context.local.stop_reason = Some(StopReason::Corrupt(error));
                }
            }
            StorageEvent::LoadProgressed => context.disk.handle_load_progress(context.local.now),
            StorageEvent::Resumed => context.disk.handle_resumption(),
        }
    }

    pub fn handle_run_outcome(&mut self, run_id: u64, outcome: RunOutcome) {
        if let Some(protocol) = &mut self.protocol {
            protocol.handle_run_outcome(&mut self.context, run_id, outcome);
        }
    }

    pub fn handle_sink_outcome(&mut self, id: SinkSendId, outcome: SinkOutcome) {
        if let Some(protocol) = &mut self.protocol {
            protocol.handle_sink_outcome(&mut self.context, id, outcome);
        }
    }

    /// Reports whether the link has recently refused a datagram.
    pub fn set_link_saturation(&mut self, is_saturated: bool) {
        if let Some(protocol) = &mut self.protocol {
            protocol.set_link_saturation(is_saturated);
        }
    }

    pub fn set_keys(&mut self, primary_key: SwarmKey, other_keys: &[SwarmKey]) {
        self.context.transport.set_keys(primary_key, other_keys);
    }

    /// Runs the timers that are due, and sends the proposals of the batch.
    pub fn finish_batch(&mut self) {
        self.context.transport.handle_timeout(self.context.local.now);
        self.advance_versions();
        let evidence_time = self.advance_rollback_check();
        self.create_directory_cells();
        let protocol_time =
            self.protocol.as_mut().map(|protocol| protocol.advance(&mut self.context));
        let call_time = self.calls.advance(&mut self.context);
        let health_time = self.advance_health();
        let gossip_time = self.advance_gossip();
        let times =
            [protocol_time, call_time, health_time, self.advance_clock(), self.advance_files()];
        self.next_timeout =
            times.into_iter().flatten().fold(gossip_time.min(evidence_time), Timestamp::min);
    }

    /// The driver removes commands from this list, and passes them to the store in order.
    pub fn get_storage_commands(&mut self) -> &mut Vec<Command> {
        &mut self.context.disk.commands
    }

    /// Replaces the contents of `datagram` with the next one to send, and returns its destination.
    /// Call it only while the link can take a datagram, so that the queue stays in the transport.
    /// `sent_at` is the current time, which may be later than the start of the batch.
    pub fn poll_transmit(
        &mut self,
        sent_at: Timestamp,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        self.send_health_messages(sent_at);
        let Context { local, transport, .. } = &mut self.context;
        if local.stop_reason.is_some() {
            return None;
        }
        transport.poll_transmit(sent_at, datagram, local)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.events.pop_front().filter(|_| self.get_stop_reason().is_none())
    }

    pub fn get_stop_reason(&self) -> Option<&StopReason> {
        self.context.local.stop_reason.as_ref()
    }

    /// Returns the latest time for the next batch.
    pub fn get_next_timeout(&self) -> Timestamp {
        let transport_timeout = self.context.transport.get_next_timeout();
        transport_timeout.map_or(self.next_timeout, |timeout| timeout.min(self.next_timeout))
    }

    /// False from a start until the node's witnesses have answered or timed out.
    pub fn is_disk_verified(&self) -> bool {
        self.context.local.is_disk_verified
    }

    pub fn get_membership(&self) -> &Membership {
        &self.context.membership
    }

    /// For inputs to gossip: the local mode, removals, join addresses and the catalog version.
    pub fn get_membership_mut(&mut self) -> &mut Membership {
        &mut self.context.membership
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaSummary> {
        self.protocol.iter().flat_map(Protocol::list_replicas)
    }

    pub fn get_statistics(&self) -> Statistics {
        let Context { local, membership, transport, disk, .. } = &self.context;
        Statistics {
            protocol: self.protocol.as_ref().map(Protocol::get_statistics).unwrap_or_default(),
            membership: membership.get_statistics(),
            transport: transport.get_statistics(),
            delays: self.context.health.list_delays(),
            degradation: self.context.health.get_cause(),
            disk_health: disk.get_health(local.now),
            unsynced_bytes: disk.get_unsynced_bytes(),
            send_queue_delay: transport.get_live_queue_delay(local.now),

            swarm_time: local.get_swarm_time(),
        }
    }
}
