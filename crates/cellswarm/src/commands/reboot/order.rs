//! The order of a rolling restart.
//!
//! The running node that started first is the reference of the swarm's clock, and many changes of
//! the reference end an expiry early. That node therefore restarts last, which changes it once.

use std::time::Duration;

use cellswarm_api::MemberInfo;

/// Returns the members grouped by power domain and rack, with the longest uptime last at each level.
pub fn order_members(members: &[(MemberInfo, Duration)]) -> Vec<MemberInfo> {
    let find_max_uptime = |is_included: &dyn Fn(&MemberInfo) -> bool| {
        members.iter().filter(|(member, _)| is_included(member)).map(|(_, uptime)| *uptime).max()
    };
    let mut ordered = members.to_vec();
    ordered.sort_by_cached_key(|(MemberInfo { power, rack, .. }, uptime)| {
        let domain_uptime = find_max_uptime(&|other| other.power == *power);
        let rack_uptime = find_max_uptime(&|other| other.power == *power && other.rack == *rack);
        (domain_uptime, power.clone(), rack_uptime, rack.clone(), *uptime)
    });
    ordered.into_iter().map(|(member, _)| member).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_several_reboots_changes_the_longest_running_node_once() {
        let create_member = |index: u64| MemberInfo {
            name: index.to_string(),
            power: format!("strip-{}", index % 50),
            rack: format!("rack-{}", index % 4),
            ..MemberInfo::default()
        };
        let mut members: Vec<_> = (0..300)
            .map(|index| (create_member(index), Duration::from_secs(300 - index)))
            .collect();
        for _ in 0..3 {
            let order = order_members(&members);
            assert_eq!(order.chunk_by(|left, right| left.power == right.power).count(), 50);
            let mut change_count = 0;
            for next in order {
                let reference = members.iter().max_by_key(|(_, uptime)| *uptime).unwrap();
                change_count += usize::from(reference.0 == next);
                for (member, uptime) in &mut members {
                    let elapsed = *uptime + Duration::from_secs(1);
                    *uptime = if *member == next { Duration::ZERO } else { elapsed };
                }
            }
            assert_eq!(change_count, 1);
        }
    }
}
