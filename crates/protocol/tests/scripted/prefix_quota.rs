//! The share of one owner of key prefixes in a system cell.

use cellswarm_protocol::{Protocol, Settings};
use cellswarm_types::*;

use crate::cluster::*;

const ENTRY_BYTES: usize = 32 << 10;
const RESERVED_KIND: u8 = 3;

/// A key is a kind, an owner and an index.
static QUOTA: PrefixQuota = PrefixQuota {
    cell_type: "$shared",
    list_owner_prefixes: |key| (0..=RESERVED_KIND).map(|kind| vec![kind, key[1]]).collect(),
    is_reserved_key: |key| key[0] == RESERVED_KIND,
    reserve_factor: 3,
    subject: "the owner",
    hint: "delete keys",
};

fn create_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.environment.cell_targets.insert(get_cell().id(), (5..10).map(get_replica).collect());
        if index >= 5 {
            let settings = Settings::new(get_replica(index), 5, 1, 0, 0);
            node.protocol = Protocol::new(Settings { prefix_quota: Some(&QUOTA), ..settings }, []);
        }
    }
    cluster
}

fn get_cell() -> CellName {
    CellName::new_system("shared", "0")
}

fn write_entry(
    cluster: &mut ScriptedCluster,
    key: [u8; 3],
    entry_bytes: usize,
) -> Result<(), ErrorCode> {
    let writes = vec![(key.to_vec().into(), Some(vec![0; entry_bytes].into()))];
    let request = Request::new(get_cell(), Operation::Transact { conditions: Vec::new(), writes });
    cluster.execute_request(5, request).map(drop).map_err(|error| error.code)
}

/// Writes the key of each index until one is refused, and returns the number of written keys.
fn fill_share(cluster: &mut ScriptedCluster, build_key: impl Fn(u8) -> [u8; 3]) -> usize {
    (0..=u8::MAX)
        .take_while(|&index| write_entry(cluster, build_key(index), ENTRY_BYTES).is_ok())
        .count()
}

#[test]
fn owner_with_its_full_share_leaves_capacity_for_others() {
    let mut cluster = create_cluster();
    let entry_counts =
        [0, 1, 2].map(|owner| fill_share(&mut cluster, |index| [index % 3, owner, index]));
    assert_eq!(entry_counts, [32, 16, 8]);
    assert_eq!(write_entry(&mut cluster, [1, 0, 100], 1), Err(ErrorCode::StateTooLarge));
    assert_eq!(
        write_entry(&mut cluster, [0, 0, 0], 1),
        Ok(()),
        "an owner above its share can shrink"
    );
}

#[test]
fn reserved_keys_may_exceed_the_share() {
    let mut cluster = create_cluster();
    assert_eq!(fill_share(&mut cluster, |index| [0, 0, index]), 32);
    assert_eq!(fill_share(&mut cluster, |index| [RESERVED_KIND, 0, index]), 17);
}
