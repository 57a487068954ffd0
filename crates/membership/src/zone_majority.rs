//! Decides whether a zone can serve its cells without the rest of the swarm.

use crate::Member;

/// A smaller group of nodes is no majority of a cell with five replicas.
pub const MIN_ZONE_MAJORITY: usize = 3;

/// Returns how many of the `member_count` members of a zone must reach each other.
pub fn compute_zone_majority(member_count: usize) -> usize {
    (member_count / 2 + 1).max(MIN_ZONE_MAJORITY)
}

/// True if `is_reachable` holds for a majority of the `members` in `zone`.
pub fn has_zone_majority<'a>(
    members: impl IntoIterator<Item = &'a Member>,
    zone: Option<&str>,
    is_reachable: impl Fn(&Member) -> bool,
) -> bool {
    let Some(zone) = zone else { return false };
    let (mut member_count, mut reachable_count) = (0, 0);
    let is_in_zone =
        |member: &&Member| member.profile.zone.as_deref() == Some(zone) && member.is_in_placement();
    for member in members.into_iter().filter(is_in_zone) {
        member_count += 1;
        reachable_count += usize::from(is_reachable(member));
    }
    reachable_count >= compute_zone_majority(member_count)
}
