//! Stores the cluster version, and passes it to the transport and to placement.

use cellswarm_types::Engine;
use cellswarm_types::version::Versions;

use super::Runtime;
use crate::StateFile;
use crate::context::Context;

impl<E: Engine> Runtime<E> {
    /// Returns the versions that are durable.
    pub fn get_versions(&self) -> Versions {
        self.context.local.versions.durable
    }

    /// Starts to store `versions`. Returns false if this release lacks them.
    pub fn request_versions(&mut self, versions: Versions) -> bool {
        self.context.local.versions.request_versions(versions)
    }

    pub(super) fn advance_versions(&mut self) {
        let Context { local, transport, .. } = &mut self.context;
        if local.versions.requested != local.versions.written {
            local.versions.take_excluded_peers().into_iter().for_each(|peer| {
                transport.remove_peer(peer);
            });
            self.files.schedule_write(StateFile::Versions, local.now);
        }
    }

    pub(super) fn apply_written_versions(&mut self) {
        let Context { local, transport, membership, .. } = &mut self.context;
        local.versions.durable = local.versions.written;
        transport.set_cluster_version(local.versions.durable.cluster);
        membership.set_cluster_version(local.versions.durable.cluster);
    }
}
