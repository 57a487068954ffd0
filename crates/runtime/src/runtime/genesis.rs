//! Obtains the genesis record, from `init` or from a peer, and starts the protocol with it.
//!
//! # Invariant
//!
//! A node accepts one genesis record, and neither uses nor sends it before it is durable. Otherwise
//! one replica could vote in the directories of two swarms.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_membership::Genesis;
use cellswarm_protocol::{Environment, Protocol};
use cellswarm_storage::StoredCells;
use cellswarm_types::{
    CellError, CellId, Engine, ErrorCode, PrefixQuota, Priority, ReplicaId, Timestamp,
};
use rand::RngExt;

use super::Runtime;
use crate::message::RuntimeMessage;
use crate::{Event, StateFile};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// The record of 1,000 members is about 40 KB. Refused peers ask another node.
const MAX_CONCURRENT_TRANSFERS: usize = 8;
const TRANSFER_KEY: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct GenesisState {
    /// It is durable once the protocol has started.
    pub record: Option<Arc<Genesis>>,
    /// The arguments of the protocol, until it starts.
    stored_cells: StoredCells,
    pub damaged_cells: Vec<CellId>,
    value_cache_bytes: usize,
    awake_replica_count: usize,
    max_inbox_bytes: usize,
    hot_ingress_count: u32,
    prefix_quota: Option<&'static PrefixQuota>,
    next_request_time: Timestamp,
    transfer_peers: Vec<ReplicaId>,
    has_created_directory_cells: bool,
}

impl GenesisState {
    pub fn new(
        stored_cells: StoredCells,
        value_cache_bytes: usize,
        awake_replica_count: usize,
        max_inbox_bytes: usize,
        hot_ingress_count: u32,
        prefix_quota: Option<&'static PrefixQuota>,
    ) -> Self {
        Self {
            stored_cells,
            value_cache_bytes,
            awake_replica_count,
            max_inbox_bytes,
            hot_ingress_count,
            prefix_quota,
            ..Self::default()
        }
    }
}

impl<E: Engine> Runtime<E> {
    /// Stores `genesis`; [`Event::Initialized`] follows once it is durable. Repeating the call is
    /// harmless. Returns `conflict` if the node belongs to another swarm.
    pub fn accept_genesis(&mut self, genesis: Arc<Genesis>) -> Result<(), CellError> {
        let validation = genesis.validate();
        validation.map_err(|error| ErrorCode::InvalidRequest.with_message(error.to_string()))?;
        if self.genesis.record.as_ref() == Some(&genesis) {
            return Ok(());
        }
        let local = &mut self.context.local;
        let has_lost_swarm_id = local.swarm_id.is_none() && !self.genesis.stored_cells.is_empty();
        if has_lost_swarm_id
            || self.genesis.record.is_some()
            || !local.adopt_swarm_id(genesis.swarm_id)
        {
            return Err(ErrorCode::Conflict.with_message(
                "this node already belongs to a swarm; a new swarm needs nodes with empty data \
                 directories that join no member of the existing one",
            ));
        }
        self.genesis.record = Some(genesis);
        self.files.schedule_write(StateFile::Genesis, local.now);
        Ok(())
    }

    pub(super) fn handle_genesis_written(&mut self) {
        let Some(genesis) = self.genesis.record.clone() else { return };
        self.start_protocol(genesis);
        for peer in self.context.local.witnesses.list_peers() {
            self.announce_swarm(peer, false);
        }
    }

    pub(super) fn start_protocol(&mut self, genesis: Arc<Genesis>) {
        let context = &mut self.context;
        context.local.swarm_id = Some(genesis.swarm_id);
        context.local.is_initialized = true;
        context.local.clock.join_swarm(context.local.now, genesis.creation_time);
        context.membership.apply_genesis(&genesis);
        let mut settings = cellswarm_protocol::Settings::new(
            context.replica,
            genesis.replica_count,
            genesis.directory_count,
            context.local.boots.get_boot_count(),
            self.rng.random(),
        );
        settings.value_cache_bytes = self.genesis.value_cache_bytes;
        settings.awake_replica_count = self.genesis.awake_replica_count;
        settings.max_inbox_bytes = self.genesis.max_inbox_bytes;
        settings.hot_ingress_count = self.genesis.hot_ingress_count;
        settings.prefix_quota = self.genesis.prefix_quota;
        let mut protocol = Protocol::new(settings, std::mem::take(&mut self.genesis.stored_cells));
        for cell in std::mem::take(&mut self.genesis.damaged_cells) {
            protocol.handle_damaged_value(context, cell);
        }
        context.events.push_back(Event::Initialized(genesis.clone()));
        self.protocol = Some(protocol);
        self.genesis.record = Some(genesis);
        self.create_directory_cells();
        self.schedule_observations();
    }

    /// Acts once per start, when the protocol first accepts records.
    pub(super) fn create_directory_cells(&mut self) {
        let (context, state) = (&mut self.context, &mut self.genesis);
        if let Some((protocol, genesis)) = self.protocol.as_mut().zip(state.record.as_ref())
            && !state.has_created_directory_cells
            && context.is_disk_healthy()
        {
            state.has_created_directory_cells = true;
            for (name, config) in genesis.derive_directory_configs() {
                if config.contains(context.replica) {
                    protocol.create_initial_cell(context, name, config);
                }
            }
        }
    }

    /// Does nothing before the protocol has started.
    pub(super) fn announce_swarm(&mut self, peer: ReplicaId, is_reply: bool) {
        if let Some(swarm_id) = self.get_durable_genesis().map(|genesis| genesis.swarm_id) {
            let message = RuntimeMessage::SwarmAnnouncement { swarm_id, is_reply };
            self.context.send_to_peer(peer, Priority::Control, 0, &message.encode());
        }
    }

    pub(super) fn handle_announcement(&mut self, peer: ReplicaId, swarm_id: u64, is_reply: bool) {
        self.context.local.witnesses.record_swarm_id(peer, swarm_id);
        if self.context.local.adopt_swarm_id(swarm_id) {
            self.request_genesis(peer);
        }
        if !is_reply {
            self.announce_swarm(peer, true);
        }
    }

    /// Does nothing if the node has a record.
    pub(super) fn request_genesis(&mut self, peer: ReplicaId) {
        let now = self.context.local.now;
        if self.genesis.record.is_none() && now >= self.genesis.next_request_time {
            self.genesis.next_request_time = now + REQUEST_INTERVAL;
            let message = RuntimeMessage::GenesisRequest.encode();
            self.context.send_to_peer(peer, Priority::Control, 0, &message);
        }
    }

    pub(super) fn send_genesis(&mut self, peer: ReplicaId) {
        let Some(genesis) = self.get_durable_genesis().cloned() else { return };
        let peers = &mut self.genesis.transfer_peers;
        peers.retain(|&peer| self.context.transport.is_transfer_pending(peer, TRANSFER_KEY));
        if peers.len() < MAX_CONCURRENT_TRANSFERS && !peers.contains(&peer) {
            peers.push(peer);
            let message = RuntimeMessage::Genesis(genesis).encode();
            self.context.send_to_peer(peer, Priority::Live, TRANSFER_KEY, &message);
        }
    }

    pub(super) fn create_uninitialized_error(&self) -> CellError {
        let mut message = String::from(
            "this node is not part of an initialized swarm; run `cellswarm init` once for a new \
             swarm, or check --join for an existing one",
        );
        if let Some(failure) = &self.gossip.last_handshake_failure {
            message = format!("{message} ({failure})");
        }
        ErrorCode::Unavailable.with_message(message)
    }

    fn get_durable_genesis(&self) -> Option<&Arc<Genesis>> {
        self.genesis.record.as_ref().filter(|_| self.protocol.is_some())
    }
}
