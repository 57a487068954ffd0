//! Connects the clocks to the driver, the member table and the transport.

use cellswarm_membership::{Member, Mode};
use cellswarm_transport::MAX_UNFRAGMENTED_BYTES;
use cellswarm_types::{ClockReading, Engine, Priority, ReplicaId, Timestamp, UnixTime};
use rand::seq::IndexedRandom;

use super::Runtime;
use crate::clock::{ClockMessage, Voters};
use crate::message::RuntimeMessage;
use crate::{ClockStatus, StateFile, TimeSettings, WallClockSample};

const MAX_POLLS_PER_ROUND: usize = 32;

impl<E: Engine> Runtime<E> {
    /// Returns both clocks as of the start of the batch.
    pub fn read_clock(&self) -> ClockReading {
        self.context.local.clock.read_clock(self.context.local.now)
    }

    pub fn get_clock_status(&self) -> ClockStatus {
        self.context.local.clock.get_status(self.context.local.now)
    }

    /// Reports the wall clock at `time`. Call this at the start, and then about once a second.
    pub fn record_wall_clock(&mut self, time: Timestamp, sample: WallClockSample) {
        let node_name = &self.context.membership.get_local_member().profile.name;
        self.context.local.clock.record_wall_clock(time, sample, node_name);
    }

    /// Ignores `settings` unless their revision is new.
    pub fn set_time_settings(&mut self, settings: TimeSettings) {
        self.context.local.clock.set_settings(settings);
    }

    /// Sets the swarm's calendar time as of the start of the batch, unless `epoch` is outdated.
    pub fn set_calendar_time(&mut self, epoch: u64, time: UnixTime) {
        self.context.local.clock.set_calendar_time(self.context.local.now, epoch, time);
    }

    /// Exchanges the state of the clocks with `peer`, unless a message is lost.
    pub fn start_clock_exchange(&mut self, peer: ReplicaId) {
        if self.protocol.is_some() && peer != self.context.replica {
            let message = self.context.local.clock.start_exchange(self.context.local.now);
            self.send_clock_message(peer, message);
        }
    }

    /// A starting node asks its first peers at once, because its handlers wait for the clocks.
    pub(super) fn handle_new_session(&mut self, peer: ReplicaId) {
        if !self.context.local.clock.is_ready() {
            self.context.local.clock.start_fast_rounds(self.context.local.now);
            self.start_clock_exchange(peer);
        }
    }

    pub(super) fn handle_clock_message(&mut self, peer: ReplicaId, message: ClockMessage) {
        let local = &mut self.context.local;
        if self.protocol.is_some()
            && let Some(reply) = local.clock.handle_message(local.now, peer, message)
        {
            self.send_clock_message(peer, reply);
        }
    }

    /// Returns the time of the next round, or `None` before the protocol has started.
    pub(super) fn advance_clock(&mut self) -> Option<Timestamp> {
        self.protocol.as_ref()?;
        let now = self.context.local.now;
        self.context.local.clock.finish_batch(now);
        if now >= self.context.local.clock.get_next_round_time() {
            let voters = self.list_voters();
            let membership = &self.context.membership;
            let mut stale_voters =
                self.context.local.clock.run_round(now, self.context.replica, voters);
            stale_voters
                .retain(|&voter| membership.get_member(voter).is_some_and(Member::is_alive));
            let mut peers: Vec<_> =
                stale_voters.sample(&mut self.rng, MAX_POLLS_PER_ROUND).copied().collect();
            peers.extend(membership.list_live_peers().choose(&mut self.rng));
            peers.into_iter().for_each(|peer| self.start_clock_exchange(peer));
        }
        if self.context.local.clock.take_write_request() {
            self.files.schedule_write(StateFile::Observations, now);
        }
        Some(self.context.local.clock.get_next_round_time())
    }

    /// A partial member table gives no voters, because its majority could be a minority.
    fn list_voters(&self) -> Voters {
        let sources = &self.context.local.clock.get_settings().sources;
        let mut members: Vec<_> = self.context.membership.list_members().collect();
        members.retain(|member| self.context.has_member_table && member.mode != Mode::Removed);
        let member_count = members.len();
        let live_members = members.iter().filter(|member| member.is_alive());
        let live_replicas = live_members.map(|member| member.profile.replica);
        let live_peers = live_replicas.filter(|&peer| peer != self.context.replica).collect();
        members.retain(|member| sources.is_empty() || sources.contains(&member.profile.name));
        let replicas: Vec<_> = members.iter().map(|member| member.profile.replica).collect();
        Voters {
            total_count: replicas.len().max(sources.len()),
            replicas,
            member_count,
            live_peers,
        }
    }

    fn send_clock_message(&mut self, peer: ReplicaId, message: ClockMessage) {
        let message = RuntimeMessage::Clock(message).encode();
        let is_small = message.len() <= MAX_UNFRAGMENTED_BYTES;
        let priority = if is_small { Priority::Control } else { Priority::Live };
        self.context.send_to_peer(peer, priority, 0, &message);
    }
}
