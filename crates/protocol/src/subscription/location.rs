//! The links to the replicas and the host of one subscribed cell.

use cellswarm_types::ReplicaId;

use super::links::{LinkIndex, Links};
use crate::context::Context;

/// A subscription finds a host beyond this number of replicas by a read, when the last host stops.
const MAX_LINK_COUNT: usize = 7;

/// Where a cell was at its last read. A cell that does not exist has its target, and no host.
#[derive(Clone, Copy, Default)]
pub(super) struct Location {
    /// Any host is the first.
    links: [LinkIndex; MAX_LINK_COUNT],
    replica_count: u8,
    has_host: bool,
}

impl Location {
    pub fn open_links(
        context: &Context,
        links: &mut Links,
        replicas: &[ReplicaId],
        host: Option<ReplicaId>,
    ) -> Self {
        let host = host.filter(|host| replicas.contains(host));
        let others = replicas.iter().copied().filter(|&peer| Some(peer) != host);
        let mut peers = host.into_iter().chain(others);
        Self {
            links: std::array::from_fn(|_| {
                peers.next().map_or(0, |peer| links.open_link(context, peer))
            }),
            replica_count: replicas.len().try_into().unwrap_or(u8::MAX),
            has_host: host.is_some(),
        }
    }

    pub fn without_host(self) -> Self {
        Self { has_host: false, ..self }
    }

    pub fn replicas(&self) -> &[LinkIndex] {
        &self.links[..MAX_LINK_COUNT.min(self.replica_count.into())]
    }

    pub fn host(&self) -> Option<LinkIndex> {
        self.has_host.then_some(self.links[0])
    }

    /// True if the replica `index` is the host, or can become the first one.
    pub fn may_push_next(&self, index: LinkIndex) -> bool {
        self.host().is_none_or(|host| host == index)
    }

    /// True if the cell may be unavailable, or may have a host whose pushes cannot arrive.
    pub fn is_unreachable(&self, links: &Links) -> bool {
        let mut replicas = self.replicas().iter().map(|&index| links.get(index));
        let unresponsive_count = replicas.clone().filter(|link| link.is_unresponsive()).count();
        2 * unresponsive_count >= self.replicas().len()
            || match self.host() {
                Some(host) => links.get(host).is_unresponsive(),
                None if usize::from(self.replica_count) > MAX_LINK_COUNT => true,
                None => replicas.any(|link| link.partitioned_poll_count > 0),
            }
    }
}
