//! Connects the election to the catalog, the member table, the peers and the kernel.

use std::net::Ipv4Addr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cellswarm_floating::timing::{DRAIN_TIMEOUT, PROBE_TIMEOUT, TICK_INTERVAL};
use cellswarm_floating::{
    Candidate, HostNetwork, NetworkChanges, Output, Probe, ProbeReply, QuorumCheck,
};
use cellswarm_membership::{Member, Mode};
use cellswarm_types::{CellError, Priority, ReplicaId};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::AddressService;
use crate::{Deadline, FloatingAddressService, PeerService, ServiceId};

const SUBNET_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl PeerService for Probe {
    const ID: ServiceId = ServiceId::ProbeAddresses;
    type Reply = ProbeReply;
}

fn convert_member(member: &Member) -> Candidate {
    let placed = member.profile.to_placement_member();
    Candidate {
        replica: placed.replica,
        name: placed.name,
        power: placed.power,
        rack: placed.rack,
        zone: member.profile.zone.clone(),
        is_alive: member.is_alive(),
        is_degraded: matches!(member.mode, Mode::Degraded { .. }),
    }
}

impl AddressService {
    /// Renews `addresses` until their clients have acknowledged all data, or for [`DRAIN_TIMEOUT`].
    /// Without its address, a connection cannot repeat a lost fallback.
    async fn drain_connections(&self, addresses: &[Ipv4Addr]) {
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while Instant::now() < deadline {
            let renewal = NetworkChanges { assigned: addresses.into(), ..Default::default() };
            let is_draining = self.access_network(move |network| {
                network.has_unacknowledged_data(&renewal.assigned)
                    && network.apply_changes(&renewal).is_ok()
            });
            if is_draining.await != Ok(true) {
                return;
            }
            sleep(TICK_INTERVAL).await;
        }
    }
}

impl FloatingAddressService {
    pub(super) async fn run_election<F: Future<Output = ()>>(
        self: &Arc<Self>,
        service: &AddressService,
        stop_signal: impl Future<Output = ()>,
        notify_cut_off: impl Fn() -> F,
    ) {
        let (mut catalog, mut members) =
            (self.catalog.watch_catalog(), self.swarm.node.watch_members());
        catalog.mark_changed();
        let (mut calls, mut stop_signal) = (JoinSet::new(), pin!(stop_signal));
        let (mut subnet_check_time, mut is_stopping) = (Instant::now(), false);
        while !is_stopping || !service.election.lock().list_held_addresses().is_empty() {
            let is_idle = service.election.lock().is_idle();
            let is_configuration_changed = tokio::select! {
                () = &mut stop_signal, if !is_stopping => {
                    (subnet_check_time, is_stopping) = (Instant::now(), true);
                    false
                }
                Ok(()) = catalog.changed() => true,
                Ok(()) = members.changed(), if !is_idle => true,
                Some(_) = calls.join_next() => false,
                () = sleep(if is_idle { SUBNET_CHECK_INTERVAL } else { TICK_INTERVAL }) => false,
            };
            if is_configuration_changed {
                let pool = self.catalog.get_catalog().get_address_pool();
                let members = self.swarm.get_members();
                let candidates = members
                    .iter()
                    .filter(|member| member.is_in_placement() || member.get_degradation().is_some())
                    .map(convert_member);
                service.election.lock().set_configuration(
                    Instant::now(),
                    pool,
                    candidates.collect(),
                );
            }
            if Instant::now() >= subnet_check_time {
                subnet_check_time = Instant::now() + SUBNET_CHECK_INTERVAL;
                let subnets = service.access_network(HostNetwork::list_subnets).await;
                let is_leaving = is_stopping || !self.is_active_member();
                let mut election = service.election.lock();
                election.set_subnets(subnets.unwrap_or_default());
                election.set_leaving(Instant::now(), is_leaving);
            }
            self.advance_election(service, &mut calls, &notify_cut_off).await;
        }
    }

    /// A node that is draining hands its addresses over, as it does its cells.
    fn is_active_member(&self) -> bool {
        self.find_local_member()
            .is_some_and(|member| matches!(member.mode, Mode::Active | Mode::Degraded { .. }))
    }

    pub(super) fn find_local_member(&self) -> Option<Member> {
        let replica = self.swarm.node.get_replica_id();
        self.swarm.get_members().iter().find(|member| member.profile.replica == replica).cloned()
    }

    async fn advance_election<F: Future<Output = ()>>(
        self: &Arc<Self>,
        service: &AddressService,
        calls: &mut JoinSet<()>,
        notify_cut_off: impl Fn() -> F,
    ) {
        let previous_addresses = service.election.lock().list_held_addresses();
        let Output { probes, quorum_checks, is_cut_off, changes } =
            service.election.lock().advance(Instant::now());
        for (peer, probe) in probes {
            calls.spawn(self.clone().run_probe(peer, probe));
        }
        if !quorum_checks.is_empty() {
            calls.spawn(self.clone().run_quorum_checks(quorum_checks));
        }
        if changes == NetworkChanges::default() {
            return;
        }
        for address in &changes.released {
            tracing::info!(%address, "releasing a floating address");
        }
        for address in
            changes.assigned.iter().filter(|address| !previous_addresses.contains(address))
        {
            tracing::info!(%address, "acquiring a floating address");
        }
        if is_cut_off {
            notify_cut_off().await;
            service.drain_connections(&changes.released).await;
        }
        self.connections.reset_connections(&changes.released);
        if let Ok(Err(error)) =
            service.access_network(move |network| network.apply_changes(&changes)).await
        {
            tracing::warn!(%error, "cannot assign a floating address; leaving them to other nodes");
            service.election.lock().start_hold_down(Instant::now());
        }
    }

    /// Returns `None` only after the whole [`PROBE_TIMEOUT`], also if the call is refused at once.
    async fn send_probe(&self, peer: ReplicaId, probe: &Probe) -> Option<ProbeReply> {
        let deadline = Deadline::after(PROBE_TIMEOUT);
        while !deadline.get_remaining_time().is_zero() {
            if let Ok(reply) =
                self.swarm.call_service(peer, probe, Priority::Control, deadline).await
            {
                return Some(reply);
            }
            sleep(TICK_INTERVAL.min(deadline.get_remaining_time())).await;
        }
        None
    }

    async fn run_probe(self: Arc<Self>, peer: ReplicaId, probe: Probe) {
        let reply = self.send_probe(peer, &probe).await;
        if let Some(service) = self.service.get() {
            service.election.lock().handle_probe_result(Instant::now(), peer, reply);
        }
    }

    async fn run_quorum_check(&self, QuorumCheck { peers, required_count }: QuorumCheck) -> bool {
        let probe = Probe::default();
        let mut replies = FuturesUnordered::new();
        for peer in peers {
            replies.push(self.send_probe(peer, &probe));
        }
        let mut reply_count = 0;
        while reply_count < required_count
            && let Some(reply) = replies.next().await
        {
            reply_count += usize::from(reply.is_some());
        }
        reply_count == required_count
    }

    async fn run_quorum_checks(self: Arc<Self>, checks: Vec<QuorumCheck>) {
        let results = FuturesUnordered::new();
        for check in checks {
            results.push(self.run_quorum_check(check));
        }
        let has_quorum = results.any(std::future::ready).await;
        let Some(service) = self.service.get() else { return };
        let mut election = service.election.lock();
        if !has_quorum && !election.list_held_addresses().is_empty() {
            tracing::warn!("this node reaches no majority of the members, or of its zone");
        }
        election.handle_quorum_result(Instant::now(), has_quorum);
    }

    pub(super) async fn handle_address_probe(
        self: Arc<Self>,
        _caller: ReplicaId,
        probe: Probe,
    ) -> Result<ProbeReply, CellError> {
        let service = self.service.get();
        Ok(service
            .map(|service| service.election.lock().handle_probe(Instant::now(), probe))
            .unwrap_or_default())
    }
}
