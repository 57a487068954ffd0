//! The targets of sample cells. Two placements in one swarm would move cells back and forth.

use cellswarm_golden::GoldenFile;
use cellswarm_membership::Placement;
use cellswarm_types::codec;
use xxhash_rust::xxh3::xxh3_64;

use crate::placement::{create_members, create_site, create_uneven_site, list_cells};

#[test]
fn matches_the_golden_placements() {
    let mut weighted = create_site(300);
    weighted.iter_mut().zip(1..).for_each(|(member, number)| member.weight = 33 * number);
    let sites = [
        ("7 members", create_members(7, |index| (index % 6, index % 6))),
        ("24 members", create_members(24, |index| (index % 6, index / 2))),
        ("300 members", create_site(300)),
        ("300 weighted members", weighted),
        ("300 members in uneven domains", create_uneven_site()),
    ];
    let mut golden = GoldenFile::default();
    for (name, members) in sites {
        let placement = Placement::new(&members, 5);
        let select_replicas =
            |cell| [placement.select_replicas(cell), placement.select_directory_replicas(cell)];
        let targets: Vec<_> = list_cells(1000).map(select_replicas).collect();
        golden.add_line(format!("{name}: digest {:016x}", xxh3_64(&codec::encode(&targets))));
        for target in &targets[..4] {
            let [cell, directory] =
                target.each_ref().map(|set| Vec::from_iter(set.iter().map(|replica| replica.0)));
            golden.add_line(format!("  cell {cell:?}, directory cell {directory:?}"));
        }
    }
    golden.assert_unchanged("placements");
}
