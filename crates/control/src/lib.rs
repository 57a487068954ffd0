//! Swarm-wide services on top of a running node: the catalog of types, tokens and keys, the
//! distribution of code, `init`, and the authorization that every client protocol shares.
//!
//! This crate knows no client protocol. Each module adds its methods to [`Control`].

mod addresses;
mod audit;
mod authorization;
mod backup;
mod catalog;
mod cell_errors;
mod cell_restoration;
mod credential;
mod deadline;
mod deleted_cells;
mod deployments;
mod digest;
mod executable_hash;
mod init;
mod key_file;
mod key_ring;
mod listing;
mod members;
mod memory_budget;
mod message_id;
mod modules;
mod peer_service;
mod placement;
mod query;
mod rate_limit;
mod recovery;
mod status;
mod stop_check;
mod time;
mod tokens;
mod type_removal;
mod upgrade;

use std::sync::Arc;

use cellswarm_node::NodeHandle;

pub use audit::{Action, RunningAction};
pub use authorization::{Call, create_unknown_type_error};
pub use catalog::{Catalog, CatalogEntries, Committed};
pub use cell_errors::describe_error;
pub use cellswarm_protocol::{BackupContents, get_observed_time};
pub use credential::{Credential, Resource};
pub use deadline::Deadline;
pub use deployments::{check_replacement, estimate_deployment_bytes};
pub use key_file::{AuthoritySeed, KeyFile, derive_authority_seed, derive_init_token};
pub use key_ring::load_stored_keys;
pub use members::{check_remaining_count, create_unknown_member_error, describe_member};
pub use memory_budget::{ClientMemory, MemoryBudget, Reservation};
pub use message_id::build_message_id;
pub use modules::ModuleId;
use peer_service::PeerService;
pub use peer_service::ServiceId;
pub use placement::parse_placement_rule;
pub use tokens::generate_token;
pub use upgrade::WaitingNode;

pub struct Control {
    node: NodeHandle,
    addresses: addresses::AddressState,
    audit_queue: audit::AuditQueue,
    catalog: catalog::CatalogCache,
    credentials: credential::CredentialCache,
    modules: modules::ModuleStore,
    key_file: KeyFile,
    start_time: std::time::Instant,
    status: status::StatusCache,
    recovery: recovery::RecoveryState,
    surveys: query::SurveyState,
}

impl Control {
    /// Loads the catalog from disk and starts the background tasks. Needs no other node.
    pub async fn start(node: NodeHandle, key_file: KeyFile) -> Arc<Self> {
        let control = Arc::new(Self {
            addresses: addresses::AddressState::default(),
            audit_queue: audit::AuditQueue::default(),
            catalog: catalog::CatalogCache::default(),
            credentials: credential::CredentialCache::default(),
            modules: modules::ModuleStore::new(node.clone()),
            status: status::StatusCache::default(),
            node,
            key_file,
            start_time: std::time::Instant::now(),
            recovery: recovery::RecoveryState::default(),
            surveys: query::SurveyState::default(),
        });
        control.load_stored_catalog().await;
        control.start_audit_services().await;
        control.start_catalog_services();
        control.start_upgrade_services();
        control.start_time_services();
        control.start_module_services();
        control.start_status_services();
        control.start_address_services();
        control.register_service(Self::handle_genesis_proposal);
        control.register_service(Self::handle_mode_change);
        control.register_service(Self::handle_activity_query);
        control.register_service(Self::handle_replica_removal);
        control.register_service(Self::handle_vote_ability_query);
        control.register_service(Self::handle_stop_check);
        control.register_service(Self::handle_deletion_survey);
        control.register_service(Self::handle_failure_query);
        control.register_service(Self::handle_run_count_query);
        control.start_recovery_services();
        control.start_query_services();
        tokio::spawn(control.clone().finish_abandoned_restores());
        tokio::spawn(control.clone().maintain_key_file());
        control
    }

    pub fn node(&self) -> &NodeHandle {
        &self.node
    }
}

/// Starts the catalog key of each MQTT route.
pub const ROUTE_PREFIX: &str = "route/";
