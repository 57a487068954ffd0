//! Makes a cell's state span many pages, and checks each page that returns from the disk.
//!
//! Every write of a client also changes one *row*, which the run's seed selects. The state has a digest
//! of each row under a further key, so a row that is stale, missing or revived fails an assertion.

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{Effects, Invocation, KeyRange, RangeWrite, Table};
use xxhash_rust::xxh3::xxh3_64;

use crate::random::Random;

/// The rows sort after all other keys.
const ROW_PREFIX: u8 = b'~';
const DIGESTS_KEY: &[u8] = b"digests";
const MAX_ROW_BYTES: usize = 400;

fn create_row_key(index: usize) -> Bytes {
    format!("{}row-{index}", ROW_PREFIX as char).into()
}

fn compute_digest(row: Option<&[u8]>) -> u16 {
    row.map_or(0, |row| xxh3_64(row) as u16 | 1)
}

fn select_row(invocation: &Invocation, row_count: usize) -> usize {
    (invocation.random_seed % row_count as u64) as usize
}

/// Returns keys that the run may need, and that are not in memory. It may need any that is not a row.
pub(crate) fn find_evicted_keys(invocation: &Invocation, row_count: usize) -> Option<KeyRange> {
    let state = Some(&invocation.state).filter(|state| !state.is_complete())?;
    let row_key = create_row_key(select_row(invocation, row_count.max(1)));
    if state.check_key(&row_key).is_err() {
        return Some(KeyRange::Key(row_key));
    }
    let prefix = (b'0'..ROW_PREFIX).rfind(|&byte| state.check_prefix(&[byte]).is_err())?;
    Some(KeyRange::Prefix(vec![prefix].into()))
}

fn generate_row(random: &mut Random, max_bytes: usize) -> Vec<u8> {
    let mut row = vec![0; 1 + random.draw_index(max_bytes)];
    random.fill_bytes(&mut row);
    row
}

fn check_row(state: &Table, index: usize, expected_digest: u16) {
    let digest = compute_digest(state.get(&create_row_key(index)));
    assert_eq!(digest, expected_digest, "paging: row {index} is not what was last written");
}

/// Adds the change of one row to `effects`, or all rows if the state has none yet.
pub(crate) fn change_rows(
    random: &mut Random,
    invocation: &Invocation,
    row_count: usize,
    effects: &mut Effects,
) {
    let stored_digests = invocation.state.get(DIGESTS_KEY);
    let mut digests: Vec<u16> =
        stored_digests.map_or(Vec::new(), |entry| decode(entry).expect("it stays intact"));
    if digests.is_empty() {
        for index in 0..row_count {
            let row = generate_row(random, MAX_ROW_BYTES);
            digests.push(compute_digest(Some(&row)));
            effects.writes.push((create_row_key(index), Some(row.into())));
        }
    } else {
        let index = select_row(invocation, row_count);
        check_row(&invocation.state, index, digests[index]);
        let key = create_row_key(index);
        let row = match (invocation.state.get(&key), random.draw_index(8)) {
            (Some(row), 2..) => {
                let (mut row, data) = (row.to_vec(), generate_row(random, 1));
                let write =
                    RangeWrite { key: key.into(), offset: random.draw_index(row.len()), data };
                write.apply_to_value(&mut row);
                effects.range_writes.push(write);
                Some(row)
            }
            (_, choice) => {
                let row = (choice > 0).then(|| generate_row(random, MAX_ROW_BYTES));
                effects.writes.push((key, row.clone().map(Bytes::from)));
                row
            }
        };
        digests[index] = compute_digest(row.as_deref());
    }
    effects.writes.push((DIGESTS_KEY.into(), Some(encode(&digests).into())));
}
