//! Swarm-wide services on top of a running node: the catalog of types, tokens and keys, the
//! distribution of code, `init`, and the authorization that every client protocol shares.
//!
//! This crate knows no client protocol. Each job has one service type, which holds its own state and the
//! services that it calls. [`Control`] starts them, and has no logic of its own.

mod addresses;
mod audit;
mod authorization;
mod backup;
mod catalog;
mod credential;
mod deadline;
mod deployments;
mod digest;
mod directory;
mod executable_hash;
mod init;
mod key_file;
mod key_ring;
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
mod swarm;
mod time;
mod tokens;
mod upgrade;

use std::sync::Arc;

use cellswarm_node::NodeHandle;

pub use addresses::FloatingAddressService;
pub use audit::{Action, AuditLog, RunningAction};
pub use authorization::{Authorizer, Call, create_unknown_type_error};
pub use backup::BackupService;
pub use catalog::{Catalog, CatalogEntries, CatalogStore, Committed};
pub use cellswarm_protocol::{BackupContents, get_observed_time};
pub use credential::{Credential, Resource};
pub use deadline::Deadline;
pub use deployments::{DeploymentService, check_replacement, estimate_deployment_bytes};
pub use directory::CellDirectory;
pub use init::Initializer;
pub use key_file::{AuthoritySeed, KeyFile, derive_authority_seed, derive_init_token};
pub use key_ring::{KeyService, load_stored_keys};
pub use members::{
    MemberService, check_remaining_count, create_unknown_member_error, describe_member,
};
pub use memory_budget::{ClientMemory, MemoryBudget, Reservation};
pub use message_id::build_message_id;
pub use modules::{ModuleId, ModuleStore};
use peer_service::PeerService;
pub use peer_service::ServiceId;
pub use placement::{PlacementService, parse_placement_rule};
pub use query::{QueryService, describe_error};
pub use recovery::RecoveryService;
pub use status::StatusService;
pub use swarm::Swarm;
pub use time::TimeService;
pub use tokens::{TokenService, generate_token};
pub use upgrade::{UpgradeService, WaitingNode};

/// The services of one node. Each depends only on those before it.
pub struct Control {
    pub swarm: Swarm,
    pub catalog: Arc<CatalogStore>,
    pub keys: Arc<KeyService>,
    pub authorizer: Arc<Authorizer>,
    pub tokens: Arc<TokenService>,
    pub audit: Arc<AuditLog>,
    pub modules: Arc<ModuleStore>,
    pub directory: Arc<CellDirectory>,
    pub deployments: Arc<DeploymentService>,
    pub backups: Arc<BackupService>,
    pub addresses: Arc<FloatingAddressService>,
    pub time: Arc<TimeService>,
    pub upgrade: Arc<UpgradeService>,
    pub placement: Arc<PlacementService>,
    pub members: Arc<MemberService>,
    pub queries: Arc<QueryService>,
    pub status: Arc<StatusService>,
    pub recovery: Arc<RecoveryService>,
    pub initializer: Arc<Initializer>,
}

impl Control {
    /// Loads the catalog from disk and starts the background tasks. Needs no other node.
    pub async fn start(node: NodeHandle, key_file: KeyFile) -> Arc<Self> {
        let swarm = Swarm { node };
        let credentials = Arc::<credential::CredentialCache>::default();
        let catalog = CatalogStore::new(&swarm, credentials.clone(), key_file);
        let keys = KeyService::new(&catalog);
        let authorizer = Authorizer::new(&swarm, &catalog, credentials);
        let tokens = TokenService::new(&catalog);
        let audit = AuditLog::new(&swarm, &authorizer);
        let modules = ModuleStore::new(&swarm, &catalog);
        let directory = CellDirectory::new(&swarm);
        let deployments = DeploymentService::new(&swarm, &catalog, &modules, &directory);
        let backups = BackupService::new(&swarm, &catalog, &modules, &directory, &deployments);
        let addresses = FloatingAddressService::new(&swarm, &catalog);
        let time = TimeService::new(&swarm, &catalog);
        let upgrade = UpgradeService::new(&swarm, &catalog);
        let placement = PlacementService::new(&swarm, &catalog);
        let members = MemberService::new(&swarm, &directory);
        let queries = QueryService::new(&swarm);
        let status = StatusService::new(
            &swarm, &catalog, &directory, &addresses, &time, &upgrade, &placement,
        );
        let recovery = RecoveryService::new(&swarm, &catalog, &modules, &placement);
        let initializer = Initializer::new(&swarm, &tokens, &time, &upgrade);

        catalog.load_stored_catalog().await;
        audit.start_audit_services().await;
        catalog.start_catalog_services();
        upgrade.start_upgrade_services();
        time.start_time_services();
        modules.start_module_services();
        status.start_status_services();
        addresses.start_address_services();
        initializer.start_init_services();
        members.start_member_services();
        directory.start_directory_services();
        deployments.start_deployment_services();
        recovery.start_recovery_services();
        queries.start_query_services();
        tokio::spawn(backups.clone().finish_abandoned_restores());
        tokio::spawn(keys.clone().maintain_key_file());
        Arc::new(Self {
            swarm,
            catalog,
            keys,
            authorizer,
            tokens,
            audit,
            modules,
            directory,
            deployments,
            backups,
            addresses,
            time,
            upgrade,
            placement,
            members,
            queries,
            status,
            recovery,
            initializer,
        })
    }

    pub fn node(&self) -> &NodeHandle {
        &self.swarm.node
    }
}

/// Starts the catalog key of each MQTT route.
pub const ROUTE_PREFIX: &str = "route/";
