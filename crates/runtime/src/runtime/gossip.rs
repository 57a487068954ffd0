//! Connects membership to the transport: its messages, members' addresses and handshake outcomes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cellswarm_membership::{Destination, Transmit};
use cellswarm_protocol::Protocol;
use cellswarm_transport::{Event as TransportEvent, HandshakeError};
use cellswarm_types::{CellId, Engine, Priority, Timestamp};

use super::Runtime;
use crate::context::Context;
use crate::message::GOSSIP_TAG;
use crate::versions::Refusal;
use crate::{Event, StopReason};

const MAX_PENDING_CONNECTIONS: usize = 64;
const HANDSHAKE_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Publishing the member table takes time linear in its size, so the interval grows with it.
const PUBLICATION_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct GossipState {
    /// The latest message for each address whose handshake is in progress.
    pending_messages: BTreeMap<SocketAddr, Vec<u8>>,
    catalog_version: u64,
    published_table_version: Option<u64>,
    next_publication_time: Timestamp,
    /// As of the last publication.
    pub member_count: u32,
    pub last_handshake_failure: Option<String>,
    next_warning_time: Timestamp,
}

impl<E: Engine> Runtime<E> {
    /// True if gossip or pings show that this node reaches no majority of the replicas of `cell`.
    pub fn lacks_majority(&mut self, cell: CellId) -> bool {
        self.protocol
            .as_mut()
            .is_some_and(|protocol| protocol.lacks_majority(&mut self.context, cell))
    }

    pub(super) fn advance_gossip(&mut self) -> Timestamp {
        while let Some(event) = self.context.transport.poll_event() {
            self.handle_transport_event(event);
        }
        let count_time = self.advance_domain_replica_count();
        let Context { local, membership, has_member_table, events, .. } = &mut self.context;
        membership.set_link_delay(
            self.protocol.as_ref().map_or(Duration::ZERO, Protocol::get_shared_delay),
        );
        let next_time = membership.advance(local.now);
        let first_member_count = self.genesis.record.as_ref().map(|genesis| genesis.members.len());
        *has_member_table |= membership.has_synchronized()
            || first_member_count.is_some_and(|count| self.gossip.member_count as usize >= count);
        if let Some(error) = membership.get_fatal_error() {
            local.stop_reason.get_or_insert_with(|| StopReason::Membership(error.clone()));
        }
        if membership.get_catalog_version() > self.gossip.catalog_version {
            self.gossip.catalog_version = membership.get_catalog_version();
            events.push_back(Event::CatalogVersionRaised(self.gossip.catalog_version));
        }
        while let Some(transmit) = self.context.membership.poll_transmit() {
            self.send_gossip(transmit);
        }
        self.publish_members().into_iter().chain(count_time).fold(next_time, Timestamp::min)
    }

    fn send_gossip(&mut self, Transmit { destination, priority, mut message }: Transmit) {
        message.insert(0, GOSSIP_TAG);
        match destination {
            Destination::Replica(peer) => self.context.send_to_peer(peer, priority, 0, &message),
            Destination::Address(address) => {
                if self.gossip.pending_messages.len() == MAX_PENDING_CONNECTIONS {
                    self.gossip.pending_messages.pop_first();
                }
                self.gossip.pending_messages.insert(address, message);
                self.context.transport.connect(self.context.local.now, address);
            }
        }
    }

    fn handle_transport_event(&mut self, event: TransportEvent) {
        match event {
            TransportEvent::Established { peer, address } => {
                self.handle_new_session(peer);
                if let Some(protocol) = &mut self.protocol {
                    protocol.handle_new_session(self.context.local.now, peer);
                }
                if let Some(message) = self.gossip.pending_messages.remove(&address) {
                    self.context.send_to_peer(peer, Priority::Control, 0, &message);
                }
            }
            // This concerns the previous replica ID at the address, and not a pending connection.
            TransportEvent::HandshakeFailed {
                error: HandshakeError::WrongReplica { .. }, ..
            } => {}
            TransportEvent::HandshakeFailed { address, error, .. } => {
                self.gossip.pending_messages.remove(&address);
                self.report_handshake_failure(address, error);
            }
        }
    }

    /// Logs the failures that indicate a configuration error, at a limited rate.
    fn report_handshake_failure(&mut self, address: SocketAddr, error: HandshakeError) {
        let now = self.context.local.now;
        let cause = match error {
            _ if now < self.gossip.next_warning_time => return,
            HandshakeError::OwnAddress => return,
            HandshakeError::TimedOut if self.gossip.member_count > 1 => return,
            HandshakeError::PayloadRefused if self.get_stop_reason().is_some() => return,
            HandshakeError::PayloadRefused => match self.context.local.refusal {
                Refusal::VersionNotDurable => return,
                refusal => refusal.to_string(),
            },
            error => error.to_string(),
        };
        let failure = format!("handshake with {address} failed: {cause}");
        tracing::warn!("{failure}");
        self.gossip.last_handshake_failure = Some(failure);
        self.gossip.next_warning_time = now + HANDSHAKE_WARNING_INTERVAL;
    }

    /// Passes a changed member table on. Returns a time if that has to wait until then.
    fn publish_members(&mut self) -> Option<Timestamp> {
        let Context { local, membership, transport, events, .. } = &mut self.context;
        let state = &mut self.gossip;
        let table_version = Some(membership.get_table_version());
        if table_version == state.published_table_version {
            return None;
        }
        if local.now < state.next_publication_time {
            return Some(state.next_publication_time);
        }
        state.member_count = 0;
        for member in membership.list_members() {
            transport.set_peer_address(member.profile.replica, member.profile.node_address);
            state.member_count += 1;
        }
        state.published_table_version = table_version;
        state.next_publication_time =
            local.now + PUBLICATION_INTERVAL_PER_MEMBER * state.member_count;
        events.push_back(Event::MembersChanged);
        self.record_absent_peers();
        None
    }
}
