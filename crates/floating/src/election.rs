//! Decides which floating addresses this node holds.
//!
//! An address belongs to the first node of its ranking that can hold it. The next few nodes are its
//! *standbys*: they probe their predecessors, and copy their lists of connections.
//!
//! # Invariants
//!
//! - A node acquires an address only if every predecessor is known to be unavailable, and it has
//!   reached a quorum since it learned that.
//! - A node with a quorum releases an address only when another node holds it, so neither its own
//!   departure nor a return of the preferred node leaves a gap. [`HANDOVER_TIMEOUT`] limits the wait.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use cellswarm_membership::MIN_ZONE_MAJORITY;
use cellswarm_types::ReplicaId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::probe::{PeerRole, PeerState};
use crate::quorum::QuorumState;
use crate::ranking::{find_zone, is_degraded, list_predecessors};
use crate::timing::*;
use crate::{Candidate, Connection, ConnectionRegistry, Probe, ProbeReply, QuorumCheck, Subnet};

/// A timeout that is reported later than this shows a stall of this node, not a silent peer.
const MAX_TIMELY_RESULT_AGE: Duration = PROBE_TIMEOUT.saturating_add(Duration::from_millis(250));

const MIN_STANDBY_COUNT: usize = 2;

/// Each address, with the zone whose nodes alone may hold it.
pub type Pool = BTreeMap<Ipv4Addr, Option<String>>;

/// What the caller must do after [`Election::advance`].
#[derive(Debug, Default)]
pub struct Output {
    /// Each needs one call of [`Election::handle_probe_result`], within [`PROBE_TIMEOUT`].
    pub probes: Vec<(ReplicaId, Probe)>,
    /// Together they need one call of [`Election::handle_quorum_result`], within [`PROBE_TIMEOUT`].
    /// The node has a quorum if any of them succeeds.
    pub quorum_checks: Vec<QuorumCheck>,
    /// True if `changes` releases addresses because this node reaches no majority.
    pub is_cut_off: bool,
    pub changes: NetworkChanges,
}

/// Apply the fields in their order.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct NetworkChanges {
    /// Addresses whose connections to reset, and which to remove from their interface.
    pub released: Vec<Ipv4Addr>,
    /// Addresses to assign to their interface for [`ADDRESS_LIFETIME`].
    pub assigned: Vec<Ipv4Addr>,
    /// Addresses to announce by gratuitous ARP.
    pub announced: Vec<Ipv4Addr>,
    /// Connections that get a tickle ACK.
    pub tickled: Vec<Connection>,
}

#[derive(Default)]
struct AddressState {
    /// Indexes into `Election::candidates`.
    predecessors: Box<[u16]>,
    /// `Some` while this node holds the address.
    renewal_time: Option<Instant>,
    next_announcement_time: Option<Instant>,
    announcement_count: usize,
    /// The connections that the last move has orphaned.
    orphans: Vec<Connection>,
    /// The connections of a holder's previous process. They become `orphans` once the address has
    /// a holder again, whose kernel can reset them.
    restart_orphans: Vec<Connection>,
    /// True if a probe since the last [`Election::advance`] came from another holder.
    has_other_holder: bool,
    /// The predecessors that have held the address, and have not been seen to release it.
    former_holders: Vec<ReplicaId>,
}

impl AddressState {
    fn start_announcements(&mut self, now: Instant) {
        (self.next_announcement_time, self.announcement_count) = (Some(now), 0);
    }

    /// A former holder also tickles its clients, in case they missed its resets.
    fn append_due_changes(
        &mut self,
        now: Instant,
        address: Ipv4Addr,
        changes: &mut NetworkChanges,
    ) {
        if self.renewal_time.is_some_and(|time| now - time >= RENEWAL_INTERVAL) {
            self.renewal_time = Some(now);
            changes.assigned.push(address);
        }
        if self.next_announcement_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        changes.announced.extend(self.renewal_time.map(|_| address));
        changes.tickled.extend(&self.orphans);
        // A full socket buffer drops the end of the list, so each repetition starts elsewhere.
        let rotation = self.orphans.len() / ANNOUNCEMENT_DELAYS_MS.len();
        self.orphans.rotate_left(rotation);
        if let Some(&delay_ms) = ANNOUNCEMENT_DELAYS_MS.get(self.announcement_count) {
            self.announcement_count += 1;
            self.next_announcement_time = Some(now + Duration::from_millis(delay_ms));
        } else {
            self.orphans = Vec::new();
            self.next_announcement_time =
                self.renewal_time.map(|_| now + IDLE_ANNOUNCEMENT_INTERVAL);
        }
    }
}

/// What the predecessors of this node do about one address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    AllUnavailable,
    Undecided,
    HeldByPredecessor,
}

/// Call [`Self::advance`] after each other call, and every [`TICK_INTERVAL`] unless idle.
pub struct Election {
    local_name: String,
    connections: ConnectionRegistry,
    random: StdRng,
    candidates: Vec<Candidate>,
    pool: Pool,
    subnets: Vec<Subnet>,
    addresses: BTreeMap<Ipv4Addr, AddressState>,
    peers: BTreeMap<ReplicaId, PeerState>,
    quorum: QuorumState,
    hold_down_end_time: Instant,
    has_lost_quorum: bool,
    /// `Some` while this node stops or is drained.
    handover_deadline: Option<Instant>,
    isolation_probe_time: Instant,
}

impl Election {
    pub fn new(
        now: Instant,
        local_name: String,
        connections: ConnectionRegistry,
        seed: u64,
    ) -> Self {
        Self {
            local_name,
            connections,
            random: StdRng::seed_from_u64(seed),
            candidates: Vec::new(),
            pool: Pool::new(),
            subnets: Vec::new(),
            addresses: BTreeMap::new(),
            peers: BTreeMap::new(),
            quorum: QuorumState::default(),
            hold_down_end_time: now + HOLD_DOWN_DURATION,
            has_lost_quorum: false,
            handover_deadline: None,
            isolation_probe_time: now,
        }
    }

    /// `candidates` includes this node.
    pub fn set_configuration(&mut self, now: Instant, mut pool: Pool, candidates: Vec<Candidate>) {
        let local_zone = find_zone(&candidates, &self.local_name);
        pool.retain(|_, zone| zone.is_none() || zone.as_ref() == local_zone);
        let count_live = |list: &[Candidate]| list.iter().filter(|peer| peer.is_alive).count();
        if count_live(&candidates) < count_live(&self.candidates) {
            self.quorum.peer_loss_time = Some(now);
        }
        let get_replica = |candidate: &Candidate| candidate.replica;
        fn get_rank_key(candidate: &Candidate) -> (ReplicaId, bool, &Option<String>) {
            (candidate.replica, candidate.is_degraded, &candidate.zone)
        }
        if pool != self.pool
            || !candidates.iter().map(get_rank_key).eq(self.candidates.iter().map(get_rank_key))
        {
            for &address in pool.keys() {
                self.addresses.entry(address).or_default();
            }
            for (&address, state) in &mut self.addresses {
                let zone = pool.get(&address).and_then(Option::as_ref);
                state.predecessors =
                    list_predecessors(&candidates, &self.local_name, (address, zone));
            }
            let take_state = |replica| (replica, self.peers.remove(&replica).unwrap_or_default());
            self.peers = candidates.iter().map(get_replica).map(take_state).collect();
        }
        (self.pool, self.candidates) = (pool, candidates);
    }

    /// Sets the subnets in which this node can hold addresses. With none, it releases all.
    pub fn set_subnets(&mut self, subnets: Vec<Subnet>) {
        self.subnets = subnets;
    }

    /// A node that `is_leaving` acquires no address, and keeps each until a standby holds it too.
    pub fn set_leaving(&mut self, now: Instant, is_leaving: bool) {
        let deadline = self.handover_deadline.unwrap_or(now + HANDOVER_TIMEOUT);
        self.handover_deadline = is_leaving.then_some(deadline);
    }

    /// Releases all addresses, and acquires none for [`HOLD_DOWN_DURATION`].
    pub fn start_hold_down(&mut self, now: Instant) {
        self.hold_down_end_time = now + HOLD_DOWN_DURATION;
    }

    /// Returns true if there is nothing to do until the pool changes.
    pub fn is_idle(&self) -> bool {
        self.addresses.is_empty()
    }

    pub fn list_held_addresses(&self) -> Vec<Ipv4Addr> {
        let held = self.addresses.iter().filter(|(_, state)| state.renewal_time.is_some());
        held.map(|(&address, _)| address).collect()
    }

    pub fn handle_probe(&mut self, now: Instant, probe: Probe) -> ProbeReply {
        for address in probe.held_addresses {
            if let Some(state) = self.addresses.get_mut(&address)
                && state.renewal_time.is_some()
            {
                state.has_other_holder = true;
                state.start_announcements(now);
            }
        }
        let connections = probe.cursor.map(|cursor| self.connections.read_page(cursor));
        if self.handover_deadline.is_some() {
            return ProbeReply { connections, ..ProbeReply::default() };
        }
        ProbeReply {
            held_addresses: self.list_held_addresses(),
            subnets: self.get_usable_subnets(now).to_vec(),
            connections,
        }
    }

    /// `reply` is `None` after a timeout.
    pub fn handle_probe_result(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        reply: Option<ProbeReply>,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        if reply.is_none() {
            if state.get_probe_age(now) > MAX_TIMELY_RESULT_AGE {
                return state.cancel_probe();
            }
            if !(state.is_silent() && state.has_recent_result(now)) {
                self.quorum.peer_loss_time = Some(now);
            }
        }
        for connection in state.record_result(now, reply) {
            if let Some(state) = self.addresses.get_mut(connection.server.ip()) {
                state.restart_orphans.push(connection);
            }
        }
    }

    pub fn handle_quorum_result(&mut self, now: Instant, has_quorum: bool) {
        let Some(check_time) = self.quorum.check_time.take() else { return };
        if has_quorum {
            self.quorum.success_time = Some(check_time);
        } else if now - check_time <= MAX_TIMELY_RESULT_AGE {
            self.has_lost_quorum = true;
            self.start_hold_down(now);
        }
    }

    pub fn advance(&mut self, now: Instant) -> Output {
        let mut renewal_times = self.addresses.values().filter_map(|state| state.renewal_time);
        if renewal_times.any(|time| now - time >= ADDRESS_LIFETIME) {
            self.start_hold_down(now);
        }
        let (mut output, mut probe_intervals) = (Output::default(), BTreeMap::new());
        let (mut is_holder, mut needs_quorum) = (false, false);
        let mut addresses = std::mem::take(&mut self.addresses);
        addresses.retain(|&address, state| {
            let is_in_pool = self.pool.contains_key(&address);
            let has_other_holder = std::mem::take(&mut state.has_other_holder);
            let is_handed_over = self.handover_deadline.is_some_and(|deadline| {
                state.renewal_time.is_none() || has_other_holder || deadline <= now
            });
            let is_eligible = is_in_pool
                && !is_handed_over
                && self.get_usable_subnets(now).iter().any(|subnet| subnet.can_hold(address));
            let verdict = is_eligible
                .then(|| self.assess_predecessors(now, address, state, &mut probe_intervals));
            match (verdict, state.renewal_time) {
                (None | Some(Verdict::HeldByPredecessor), Some(_)) => {
                    output.changes.released.push(address);
                    (state.renewal_time, state.orphans) =
                        (None, self.connections.list_connections(address));
                    state.start_announcements(now);
                }
                (Some(Verdict::AllUnavailable), None) if self.quorum.is_recently_confirmed(now) => {
                    output.changes.assigned.push(address);
                    let orphans =
                        self.peers.values().flat_map(|peer| peer.mirror.list_connections(address));
                    (state.renewal_time, state.orphans) = (Some(now), orphans.collect());
                    state.start_announcements(now);
                }
                (Some(Verdict::AllUnavailable), None) => needs_quorum = true,
                (Some(Verdict::HeldByPredecessor), None) => {
                    self.adopt_orphans_of_failed_holders(now, address, state)
                }
                _ => {}
            }
            let is_held =
                state.renewal_time.is_some() || verdict == Some(Verdict::HeldByPredecessor);
            if is_held && !state.restart_orphans.is_empty() {
                state.orphans.extend(std::mem::take(&mut state.restart_orphans));
                state.start_announcements(now);
            }
            state.append_due_changes(now, address, &mut output.changes);
            is_holder |= state.renewal_time.is_some();
            is_in_pool
        });
        self.addresses = addresses;
        output.is_cut_off =
            std::mem::take(&mut self.has_lost_quorum) && !output.changes.released.is_empty();
        if (needs_quorum || (is_holder && !self.quorum.is_confirmed()))
            && self.quorum.check_time.is_none()
        {
            self.quorum.check_time = Some(now);
            output.quorum_checks =
                QuorumCheck::list_checks(&self.candidates, &self.local_name, &mut self.random);
        }
        for (peer, interval) in probe_intervals {
            output.probes.extend(self.create_probe(now, peer, interval));
        }
        if is_holder {
            output.probes.extend(self.create_isolation_probe(now));
        }
        output
    }

    /// A new holder has no list of connections from a holder that ranks below it, so a standby tickles them.
    fn adopt_orphans_of_failed_holders(
        &self,
        now: Instant,
        address: Ipv4Addr,
        state: &mut AddressState,
    ) {
        for replica in std::mem::take(&mut state.former_holders) {
            if let Some(peer) = self.peers.get(&replica).filter(|peer| !peer.has_recent_reply(now))
            {
                state.orphans.extend(peer.mirror.list_connections(address));
                state.start_announcements(now);
            }
        }
        let replicas =
            state.predecessors.iter().map(|&index| self.candidates[usize::from(index)].replica);
        state.former_holders.extend(replicas.filter(|replica| {
            let peer = &self.peers[replica];
            peer.has_recent_reply(now) && peer.get_role(address) == PeerRole::Holder
        }));
    }

    fn get_usable_subnets(&self, now: Instant) -> &[Subnet] {
        if now < self.hold_down_end_time { &[] } else { &self.subnets }
    }

    /// Also lowers the `probe_intervals` of the predecessors that the verdict depends on.
    ///
    /// This node is a standby unless [`MIN_STANDBY_COUNT`] predecessors would take over before it,
    /// one of them outside the holder's failure domains. A holder probes as often as a standby.
    fn assess_predecessors(
        &self,
        now: Instant,
        address: Ipv4Addr,
        state: &AddressState,
        probe_intervals: &mut BTreeMap<ReplicaId, Duration>,
    ) -> Verdict {
        let (mut verdict, mut interval) = (Verdict::AllUnavailable, STANDBY_PROBE_INTERVAL);
        let (mut probed_peers, mut available_peers) = (Vec::new(), Vec::new());
        for candidate in
            state.predecessors.iter().map(|&index| &self.candidates[usize::from(index)])
        {
            let peer = &self.peers[&candidate.replica];
            if !candidate.is_alive && !peer.has_recent_reply(now) {
                continue;
            }
            probed_peers.push(candidate.replica);
            let role = peer.get_role(address);
            verdict = verdict.max(match (role, peer.has_recent_result(now)) {
                (PeerRole::Holder, true) => Verdict::HeldByPredecessor,
                (PeerRole::Unavailable, true) => Verdict::AllUnavailable,
                _ => Verdict::Undecided,
            });
            if role == PeerRole::Unavailable {
                continue;
            }
            available_peers.push(candidate);
            let (holder, standbys) = (available_peers[0], &available_peers[1..]);
            if standbys.len() >= MIN_STANDBY_COUNT
                && standbys.iter().any(|standby| !standby.shares_domain(holder))
            {
                if state.renewal_time.is_none() {
                    interval = PROBE_INTERVAL_PER_RANK * state.predecessors.len() as u32;
                    break;
                }
                // All healthy nodes precede a degraded holder, whose link may not carry that many probes.
                if is_degraded(&self.candidates, &self.local_name) {
                    break;
                }
            }
        }
        for peer in probed_peers {
            let current = probe_intervals.entry(peer).or_insert(interval);
            *current = interval.min(*current);
        }
        verdict
    }

    fn create_probe(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        interval: Duration,
    ) -> Option<(ReplicaId, Probe)> {
        let state = self.peers.get_mut(&peer)?;
        let cursor = (interval == STANDBY_PROBE_INTERVAL).then_some(state.mirror.cursor);
        let interval =
            if cursor.is_some() && state.mirror.is_behind { Duration::ZERO } else { interval };
        state
            .start_probe(now, interval)
            .then(|| (peer, Probe { held_addresses: self.list_held_addresses(), cursor }))
    }

    fn create_isolation_probe(&mut self, now: Instant) -> Option<(ReplicaId, Probe)> {
        if now - self.isolation_probe_time < ISOLATION_PROBE_INTERVAL {
            return None;
        }
        // Most members of other zones are silent while this node's zone is cut off.
        let zone = find_zone(&self.candidates, &self.local_name);
        let peers =
            self.candidates.iter().filter(|peer| zone.is_none() || peer.zone.as_ref() == zone);
        let peers = Vec::from_iter(peers);
        let peer = match peers.len() < MIN_ZONE_MAJORITY {
            true => self.candidates.choose(&mut self.random)?,
            false => *peers.choose(&mut self.random)?,
        };
        if !peer.is_alive || peer.name == self.local_name {
            return None;
        }
        self.isolation_probe_time = now;
        self.create_probe(now, peer.replica, ISOLATION_PROBE_INTERVAL)
    }
}
