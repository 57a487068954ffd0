//! The record that gossip spreads about one node.

use std::net::SocketAddr;

use cellswarm_types::{DegradationCause, ReplicaId, SwarmTime, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::PlacementMember;

pub const DEFAULT_WEIGHT: u32 = 100;
pub const MAX_WEIGHT: u32 = 10_000;
pub(crate) const MAX_RETIRED_REPLICAS: usize = 4;
const MAX_TEXT_BYTES: usize = 64;

/// A node's configuration. Only its addresses change while its process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub replica: ReplicaId,
    pub node_address: SocketAddr,
    pub http_address: Option<SocketAddr>,
    pub mqtt_address: Option<SocketAddr>,
    pub power: Option<String>,
    pub rack: Option<String>,
    /// The node's share of replicas, relative to other nodes.
    pub weight: u32,
    pub software_version: String,
    /// The board's room or switch, in lower case. Only placement rules refer to it.
    pub zone: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProfileError {
    #[error(
        "{field} {text:?} must be 1 to {MAX_TEXT_BYTES} bytes, without control characters and \
         without leading or trailing whitespace"
    )]
    InvalidText { field: &'static str, text: String },
    #[error("weight {0} must be between 1 and {MAX_WEIGHT}")]
    InvalidWeight(u32),
}

impl Profile {
    /// Returns a profile with the default weight, no labels and no API addresses.
    pub fn new(name: impl Into<String>, replica: ReplicaId, node_address: SocketAddr) -> Self {
        Self {
            name: name.into(),
            replica,
            node_address,
            http_address: None,
            mqtt_address: None,
            power: None,
            rack: None,
            weight: DEFAULT_WEIGHT,
            software_version: cellswarm_types::version::get_release(),
            zone: None,
        }
    }

    pub fn validate(&self) -> Result<(), ProfileError> {
        validate_text("node name", &self.name)?;
        validate_text("software version", &self.software_version)?;
        self.power.iter().try_for_each(|label| validate_text("power label", label))?;
        self.rack.iter().try_for_each(|label| validate_text("rack label", label))?;
        self.zone.iter().try_for_each(|label| validate_text("zone label", label))?;
        if !(1..=MAX_WEIGHT).contains(&self.weight) {
            return Err(ProfileError::InvalidWeight(self.weight));
        }
        Ok(())
    }

    pub fn to_placement_member(&self) -> PlacementMember {
        PlacementMember {
            name: self.name.clone(),
            replica: self.replica,
            power: self.power.as_deref().map(normalize_label),
            rack: self.rack.as_deref().map(normalize_label),
            weight: self.weight,
        }
    }
}

/// Returns the failure domain that a power, rack or zone label names: letter case does not matter.
///
/// [`crate::Placement`] must not do this itself, because a stored genesis record may have labels
/// that differ only in case, and the configs that it derives must never change.
pub fn normalize_label(label: &str) -> String {
    label.trim().to_lowercase()
}

fn validate_text(field: &'static str, text: &str) -> Result<(), ProfileError> {
    let has_valid_length = (1..=MAX_TEXT_BYTES).contains(&text.len());
    if has_valid_length && text.trim() == text && !text.contains(char::is_control) {
        return Ok(());
    }
    Err(ProfileError::InvalidText { field, text: format!("{text:.80}") })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    Active,
    /// Stores replicas and votes, but hosts no cell. A restart ends this mode.
    Draining,
    /// Out of placement; votes until its replicas have moved. This mode survives a restart.
    Decommissioning,
    /// Removed or declared destroyed by an operator. The replica ID is refused permanently.
    Removed,
    /// Like `Active`, but hosts no cell. The node's health monitor sets this mode, and a restart
    /// ends it. With `is_replaced`, the member is out of placement.
    Degraded {
        cause: DegradationCause,
        is_replaced: bool,
    },
}

/// Within one incarnation, a later variant overrides an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Liveness {
    /// Loaded from a snapshot, or unreachable while the local node was itself isolated. It counts
    /// as down locally, but never overrides another node's `Alive`.
    Unconfirmed,
    Alive,
    /// Failed a probe or announced its exit. Still in placement.
    Down,
    /// Down for longer than the grace period, and out of placement.
    Evicted,
}

/// Orders the records of one replica. Only that replica raises it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub boot_count: u64,
    /// Rises with each change of mode and each refuted suspicion.
    pub revision: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    /// Rises each time another replica ID takes over the name.
    pub name_generation: u32,
    /// The last few replica IDs that had this name, newest first.
    pub retired_replicas: Vec<ReplicaId>,
    pub incarnation: Incarnation,
    pub mode: Mode,
    pub liveness: Liveness,
    /// When `liveness` last changed. Unused while the member is alive.
    pub liveness_time: SwarmTime,
    /// No cell of this member has more replicas in the member's power domain.
    pub max_domain_replicas: u8,
}

impl Member {
    pub fn is_alive(&self) -> bool {
        self.liveness == Liveness::Alive
    }

    pub fn is_alive_at(&self, node_address: SocketAddr) -> bool {
        self.is_alive() && self.profile.node_address == node_address
    }

    pub fn is_in_placement(&self) -> bool {
        matches!(
            self.mode,
            Mode::Active | Mode::Draining | Mode::Degraded { is_replaced: false, .. }
        ) && self.liveness != Liveness::Evicted
    }

    /// Returns `None` unless the member is alive and degraded.
    pub fn get_degradation(&self) -> Option<DegradationCause> {
        match self.mode {
            Mode::Degraded { cause, .. } if self.is_alive() => Some(cause),
            _ => None,
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.profile.validate().is_ok() && self.retired_replicas.len() <= MAX_RETIRED_REPLICAS
    }

    pub(crate) fn with_liveness(&self, liveness: Liveness, liveness_time: SwarmTime) -> Self {
        Self { liveness, liveness_time, ..self.clone() }
    }

    pub(crate) fn with_live_incarnation(&self, incarnation: Incarnation) -> Self {
        Self { incarnation, ..self.with_liveness(Liveness::Alive, 0) }
    }

    /// Compares two records of one replica. The order is total, so all tables converge.
    pub(crate) fn is_newer_than(&self, other: &Self) -> bool {
        let get_key = |member: &Self| (member.name_generation, member.incarnation, member.liveness);
        let compare_digests = || self.compute_digest().cmp(&other.compute_digest());
        self != other && get_key(self).cmp(&get_key(other)).then_with(compare_digests).is_gt()
    }

    /// Hashes every field except `liveness_time`, which differs slightly between nodes.
    pub(crate) fn compute_digest(&self) -> u32 {
        let identity = (&self.profile, self.name_generation, &self.retired_replicas);
        let state = (self.incarnation, self.mode, self.liveness, self.max_domain_replicas);
        xxh3_64(&codec::encode(&(identity, state))) as u32
    }
}
