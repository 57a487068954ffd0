# K8: one damaged log page retires a whole node

## Status

Partly fixed. One log page with wrong content is repaired. A second one in the same file, an unreadable one, or a damaged
snapshot still retires the node. No confirmed write is lost, and no answer is wrong.

## Found by

A review of the storage design.

## Symptom

With one damaged page on each of three nodes, their common cells were unavailable until `recover`, although each record had intact copies.

## Cause

A damaged entry no longer says which cell it belonged to, so the node cannot know which promises and votes it has forgotten.

## Fix

The node restores the page, so it forgets nothing. The manifest holds the XOR of each log file's synced pages, and the XOR of
their hashes. The first gives the difference to apply, and the second the page. Recovery then verifies every entry as before,
and retires the replica ID if any fails. A running node that finds damage reopens its store in the same way.

Continuing past the gap was rejected: it needs a second copy of each commit's cell IDs, and a way to relearn a lost promise.
A page that is newer than the manifest, which is written every second, counts as a torn tail.

The same parity could repair a snapshot page or an unreadable one. It was not built: the manual of 0.4.0 promises that a node retires after
such damage, and [another fix](t10-unreadable-sector.md) exists to keep that promise. Voting on with the undamaged cells would break it too.
Any parity also has a limit, beyond which three damaged nodes need `recover`, which reads their retired files.

## Cost

Each manifest write has one more page, and two during a checkpoint: about 0.35 GB a day on a busy node, by calculation.
A start reads the logs twice. Earlier manifests open, and get their parity at the first start.

## Test

`one_damaged_page_anywhere_in_a_log_file_is_repaired` and `known_issue_one_damaged_snapshot_entry_retires_every_replica` in
`crates/storage/tests/storage/corruption.rs`. `test_cells_stay_available_after_damage_to_one_log_page_on_a_majority` in
`tests/regressions/test_node_faults.py`.
