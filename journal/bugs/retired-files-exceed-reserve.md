# The files of retired replica IDs exceed the documented disk reserve

## Status

Partly fixed. The files of an ID stay on a full disk while one of their own cells does not answer, because `recover` may need them.

## Found by

An independent model tester of storage, as a lead.

## Symptom

One replica ID stays within five times its values plus 128 MiB. With the files of retired IDs, the directory exceeds that.

## Cause

A store holds up to three times its values between full merges, and four times during one. A node also promises to keep
the files of two retired IDs unchanged.

## Fix

Two unchanged stores can alone take six times the values, so they must yield their space. Deleting them on any full disk was rejected,
because they can hold a cell's only copy. A node with a full disk now makes a quorum read of each cell of a retired ID, oldest ID first, and deletes
that ID's files if all succeed. The survey of `recover` would not do: it needs every member alive, and a sync on the full disk.

The first version read the cells of both IDs, and deleted only the oldest. One cell without a majority then kept both, even one that
had no copy of it. A cell that fails in another way still keeps its own ID's files: after `overloaded` the node tries again within 5 minutes,
and after `unknown_cell` those files may be its only copy.

Keeping only the records of the failing cells was not built. It needs space on a full disk, and frees nothing if all cells fail.

A related lead is no bug, by reading: a checkpoint that fails on a full disk keeps its partial snapshot. The node deletes it once
256 KiB are free. Deleting it earlier would only repeat the same checkpoint every few seconds, and wear the card.

## Cost

The node does not vote from the full disk until those reads end, four at a time. `recover` has one older copy less afterwards.

## Test

`one_replica_id_fits_into_the_documented_reserve` and `successive_replica_ids_fit_into_the_documented_reserve` in
`crates/storage/tests/storage/compaction.rs`. `test_full_disk_drops_retired_files_once_their_cells_have_a_majority` and
`test_full_disk_drops_the_retired_files_that_no_unavailable_cell_needs` in `tests/regressions/test_node_faults.py`.
`known_issue_retired_files_exceed_the_documented_reserve` (storage) shows the excess while a node must keep the files.
