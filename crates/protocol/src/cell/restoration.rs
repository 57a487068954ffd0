//! Adapts an exported value to the swarm that imports it.
//!
//! # Invariant
//!
//! A restored cell fires no timer and delivers no send before `Operation::Resume`. Otherwise a send
//! could reach a cell that is not restored yet, whose import would then discard its effect.

use cellswarm_types::codec::encode;
use cellswarm_types::{DeploymentNumber, Section, Value};

use super::{MetadataKey, Transaction};

const SUSPENSION_KEY: [u8; 1] = [MetadataKey::Suspension as u8];

/// Suspends the pending work of `value`. The code that was `source_deployment` is now `deployment`,
/// so state that it wrote is renumbered, and is not migrated again.
pub fn prepare_restored_value(
    value: &mut Value,
    source_deployment: DeploymentNumber,
    deployment: DeploymentNumber,
) {
    let suspension = value.has_pending_work().then(|| encode(&1u64).into());
    let metadata = &mut value[Section::Metadata];
    metadata.set(&SUSPENSION_KEY, suspension);
    for key in [MetadataKey::Deployment, MetadataKey::StateDeployment].map(|key| [key as u8]) {
        if metadata.get(&key).is_some_and(|entry| *entry == encode(&source_deployment)) {
            metadata.set(&key, Some(encode(&deployment).into()));
        }
    }
}

pub(crate) fn is_suspended(value: &Value) -> bool {
    value[Section::Metadata].get(&SUSPENSION_KEY).is_some()
}

impl Transaction<'_> {
    pub(super) fn resume_pending_work(&mut self) {
        if is_suspended(self.value) {
            self.set(Section::Metadata, &SUSPENSION_KEY, None);
        }
    }
}
