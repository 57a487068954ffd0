//! Describes members, and changes their mode from any node. Only a member itself can gossip its mode.

use std::sync::Arc;

use cellswarm_api::{MemberInfo, MemberMode};
use cellswarm_membership::{Liveness, Member, Mode};
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};

use crate::{Control, Deadline, PeerService, ServiceId};

pub fn describe_member(member: &Member) -> MemberInfo {
    let status = match (member.liveness, member.mode) {
        (_, Mode::Removed) => "removed",
        (Liveness::Evicted, _) => "evicted",
        (Liveness::Down | Liveness::Unconfirmed, _) => "down",
        (Liveness::Alive, Mode::Active) => "alive",
        (Liveness::Alive, Mode::Draining) => "draining",
        (Liveness::Alive, Mode::Decommissioning) => "decommissioning",
    };
    let profile = member.profile.clone();
    MemberInfo {
        name: profile.name,
        status: status.into(),
        power: profile.power.unwrap_or_default(),
        rack: profile.rack.unwrap_or_default(),
        weight: profile.weight,
        replica_id: profile.replica.to_string(),
        address: profile.node_address.to_string(),
        http_address: profile.http_address.map(|address| address.to_string()),
    }
}

impl PeerService for MemberMode {
    const ID: ServiceId = ServiceId::SetMode;
    type Reply = ();
}

impl Control {
    /// Returns when the member has entered `mode`. Its cells move afterwards.
    pub async fn set_member_mode(
        &self,
        name: &str,
        mode: MemberMode,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let members = self.get_members();
        let member = members
            .iter()
            .find(|member| member.profile.name == name && member.mode != Mode::Removed);
        let member = member.ok_or_else(|| {
            ErrorCode::NotFound
                .with_message(format!("\"{name:.80}\" is not a member; see `cellswarm members`"))
        })?;
        self.call_service(member.profile.replica, &mode, Priority::Live, deadline).await
    }

    pub(crate) async fn handle_mode_change(
        self: Arc<Self>,
        _caller: ReplicaId,
        mode: MemberMode,
    ) -> Result<(), CellError> {
        tracing::info!(?mode, "an operator set the mode of this node");
        match mode {
            MemberMode::Active => self.node.set_draining(false).await,
            MemberMode::Draining => self.node.set_draining(true).await,
            MemberMode::Decommissioning => self.node.decommission().await,
        }
    }
}
