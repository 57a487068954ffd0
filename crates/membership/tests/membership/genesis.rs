//! Validation of the genesis record and the configs that derive from it.

use cellswarm_membership::{Genesis, GenesisError, Placement};
use cellswarm_types::{CellName, Config};

use crate::placement::create_members;

fn create_genesis(member_count: usize) -> Genesis {
    Genesis {
        swarm_id: 1,
        creation_time: 2,
        replica_count: 5,
        directory_count: 256,
        members: create_members(member_count, |index| (index % 6, index % 6)),
    }
}

#[test]
fn directory_cells_start_at_their_targets() {
    let genesis = create_genesis(7);
    assert_eq!(genesis.validate(), Ok(()));
    let placement = Placement::without_neighbors(&genesis.members, 5);
    let expected = (0..256).map(CellName::new_directory).map(|name| {
        let config = Config::new(0, placement.select_replicas(name.id()));
        (name, config)
    });
    assert!(genesis.derive_directory_configs().eq(expected));
}

#[test]
fn stored_labels_that_differ_in_case_stay_separate_domains() {
    let derive_configs = |labels: [&str; 3]| {
        let mut genesis = create_genesis(9);
        for (member, label) in genesis.members.iter_mut().zip(labels.into_iter().cycle()) {
            member.power = Some(label.into());
        }
        genesis.derive_directory_configs().collect::<Vec<_>>()
    };
    assert!(derive_configs(["a", "A", "c"]) == derive_configs(["a", "b", "c"]));
    assert!(derive_configs(["a", "A", "c"]) != derive_configs(["a", "a", "c"]));
}

#[test]
fn rejects_invalid_records() {
    let valid = create_genesis(5);
    let duplicates = [&valid.members[..], &valid.members[..1]].concat();
    let cases = [
        (create_genesis(4), GenesisError::TooFewMembers { member_count: 4, replica_count: 5 }),
        (Genesis { replica_count: 4, ..valid.clone() }, GenesisError::InvalidReplicaCount(4)),
        (Genesis { directory_count: 0, ..valid.clone() }, GenesisError::InvalidDirectoryCount(0)),
        (Genesis { members: duplicates, ..valid }, GenesisError::DuplicateMember("node-0".into())),
    ];
    for (genesis, expected) in cases {
        assert_eq!(genesis.validate(), Err(expected));
    }
}
