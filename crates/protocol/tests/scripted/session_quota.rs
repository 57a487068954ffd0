//! The share of one token in a cell of MQTT session records.

use cellswarm_types::*;

use crate::cluster::*;

const ENTRY_BYTES: usize = 32 << 10;

fn write_entry(
    cluster: &mut ScriptedCluster,
    token_hash: u64,
    index: u8,
    entry_bytes: usize,
) -> Result<(), ErrorCode> {
    let key = [&[index % 3][..], &token_hash.to_be_bytes(), &[index]].concat();
    let writes = vec![(key.into(), Some(vec![0; entry_bytes].into()))];
    let operation = Operation::Transact { conditions: Vec::new(), writes };
    let request = Request::new(CellName::new_system("session", "0"), operation);
    cluster.execute_request(0, request).map(drop).map_err(|error| error.code)
}

#[test]
fn token_that_takes_all_it_can_leaves_room_for_others() {
    let mut cluster = ScriptedCluster::new();
    let entry_counts = [0, 1, 2].map(|token_hash| {
        (0..=u8::MAX)
            .take_while(|&index| write_entry(&mut cluster, token_hash, index, ENTRY_BYTES).is_ok())
            .count()
    });
    assert_eq!(entry_counts, [32, 16, 8]);
    assert_eq!(write_entry(&mut cluster, 0, 100, 1), Err(ErrorCode::StateTooLarge));
    assert_eq!(write_entry(&mut cluster, 0, 0, 1), Ok(()), "a token above its share can shrink");
}
