//! The bytes and names of the catalog. `tests/golden/layouts.txt` has the fields of its JSON values.

use cellswarm_api::{Scope, TokenGrant};
use cellswarm_golden::GoldenFile;
use cellswarm_types::codec;

use super::CatalogEntries;
use crate::digest::compute_digest;
use crate::tokens::{format_token_key, get_token_shard};

#[test]
fn matches_the_golden_catalog() {
    let key = format_token_key(&compute_digest(b"secret"));
    let shard = get_token_shard(&key);
    let mut entries = CatalogEntries::default();
    entries.insert(&key, &TokenGrant::new("relay", Scope::Admin));
    entries.insert(&shard.format_revision_key(), &3);
    let mut golden = GoldenFile::default();
    golden.add_line(format!("{key} is in cell {}", shard.get_cell()));
    golden.add_bytes(format!("file {}", shard.format_file_name()), &codec::encode(&entries));
    golden.assert_unchanged("catalog");
}
