//! Orders the nodes for each address by rendezvous hashing.

use std::net::Ipv4Addr;

use cellswarm_types::ReplicaId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A member of the swarm that is in placement or degraded, whether alive or not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub replica: ReplicaId,
    pub name: String,
    pub power: Option<String>,
    pub rack: Option<String>,
    pub zone: Option<String>,
    /// The gossiped liveness. A recent reply to a probe overrides it.
    pub is_alive: bool,
    /// A degraded node ranks below all others, so it holds only the addresses that they cannot.
    pub is_degraded: bool,
}

impl Candidate {
    pub(crate) fn shares_domain(&self, other: &Self) -> bool {
        (self.power.is_some() && self.power == other.power)
            || (self.rack.is_some() && self.rack == other.rack)
    }
}

pub(crate) fn is_degraded(candidates: &[Candidate], name: &str) -> bool {
    candidates.iter().any(|candidate| candidate.is_degraded && candidate.name == name)
}

pub(crate) fn find_zone<'a>(candidates: &'a [Candidate], name: &str) -> Option<&'a String> {
    candidates.iter().find(|candidate| candidate.name == name)?.zone.as_ref()
}

/// Returns the indexes of the `candidates` that precede `local_name` for `address`, best first.
/// An address with a `zone` ranks only the candidates of that zone.
pub(crate) fn list_predecessors(
    candidates: &[Candidate],
    local_name: &str,
    (address, zone): (Ipv4Addr, Option<&String>),
) -> Box<[u16]> {
    let compute_score = |name: &str, is_degraded: bool| {
        (!is_degraded, xxh3_64_with_seed(name.as_bytes(), address.to_bits().into()))
    };
    let local_score = compute_score(local_name, is_degraded(candidates, local_name));
    let scores = candidates.iter().map(|peer| compute_score(&peer.name, peer.is_degraded));
    let is_predecessor = |&(score, index): &(_, u16)| {
        score > local_score
            && (zone.is_none() || candidates[usize::from(index)].zone.as_ref() == zone)
    };
    let mut ranking: Vec<_> = scores.zip(0..=u16::MAX).filter(is_predecessor).collect();
    ranking.sort_unstable();
    ranking.into_iter().rev().map(|(_, index)| index).collect()
}
