//! Which nodes form the swarm, which of them are alive, and which should store each cell.
//!
//! This crate performs no I/O, reads no clock and takes its randomness from a seed. Its results
//! decide what the protocol tries; no safety property depends on two nodes agreeing on them.

mod genesis;
mod gossip;
mod member;
mod placement;
mod rules;
mod table;
mod zone_majority;

pub use genesis::{Genesis, GenesisError};
pub use gossip::{
    CatalogKnowledge, DEFAULT_GRACE_PERIOD, Destination, MAX_GOSSIP_BYTES, Membership,
    MembershipError, Settings, Snapshot, Statistics, Transmit,
};
pub use member::{
    DEFAULT_WEIGHT, Incarnation, Liveness, MAX_WEIGHT, Member, Mode, Profile, ProfileError,
    normalize_label,
};
pub use placement::{DomainTolerance, FaultTolerance, Placement, PlacementMember};
pub use rules::{
    Availability, MAX_RULE_COUNT, PlacementRule, PlacementRules, RulePlacement, Scope,
    ZONE_CELL_KIND, ZoneMember, find_cell_zone,
};
pub use zone_majority::{MIN_ZONE_MAJORITY, compute_zone_majority, has_zone_majority};
