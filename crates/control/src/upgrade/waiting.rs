//! What a node can answer from its unconverted disk alone.

use cellswarm_api::{Scope, UpgradeState, UpgradeStatus};
use cellswarm_node::{PendingConversion, run_blocking};
use cellswarm_types::{CellError, ErrorCode};

use super::describe_release;
use crate::digest::compute_digest;
use crate::tokens::format_token_key;
use crate::{AuthoritySeed, Catalog, KeyFile};

pub struct WaitingNode {
    /// It lacks the tokens that were created since the node's last run, and the revocations.
    catalog: Catalog,
    pub authority_seeds: Vec<AuthoritySeed>,
    pub status: UpgradeStatus,
}

impl WaitingNode {
    pub const REASON: &str = "This node has a new release, and waits with its disk unchanged because the \
        upgrade has not started. To start it, install the release on every board and run `cellswarm \
        reboot --together`, or `cellswarm upgrade start` if every node waits. To serve again without \
        it, install the previous release on this board.";

    pub async fn load(conversion: &PendingConversion, key_file: &KeyFile) -> Self {
        let files = conversion.files.clone();
        let catalog = run_blocking(move || Catalog::read_files(&files)).await;
        let describe_member = |member| {
            let mut release = describe_release(member, None);
            (release.member.status, release.member.degradation) = ("unknown".into(), None);
            release
        };
        let version = conversion.get_format_version().unwrap_or_default() as u16;
        let status = UpgradeStatus {
            state: UpgradeState::Waiting,
            cluster_version: version,
            required_version: version,
            advice: Self::REASON.into(),
            members: conversion.swarm.members.iter().map(describe_member).collect(),
        };
        Self { authority_seeds: catalog.list_authority_seeds(&key_file.key), catalog, status }
    }

    pub fn authorize(&self, token: &str, scope: Scope) -> Result<(), CellError> {
        match self.catalog.find_grant(&format_token_key(&compute_digest(token.as_bytes()))) {
            Some(grant) if grant.scopes.iter().any(|granted| granted.includes(scope)) => Ok(()),
            Some(grant) => Err(ErrorCode::Forbidden
                .with_message(format!("token \"{}\" lacks the scope \"{scope}\"", grant.name))),
            None => Err(ErrorCode::Unavailable.with_message(
                "this node waits for an upgrade, and its disk does not have the token; use an older \
                 token or another node, or start this node once with --convert-data",
            )),
        }
    }
}
