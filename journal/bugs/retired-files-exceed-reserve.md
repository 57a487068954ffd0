# The files of retired replica IDs exceed the documented disk reserve

## Status

Open. A full disk is reported as `disk_fault`, and loses nothing.

## Found by

An independent model tester of storage, as a lead.

## Symptom

One replica ID stays within five times its values plus 128 MiB. With the files of retired IDs, the directory exceeds that.

## Cause

A store holds up to three times its values between full merges, and four times during one. A node also promises to keep
the files of two retired IDs unchanged.

## Fix

None keeps both promises: two unchanged stores can alone take six times the values. Deleting them on a full disk was rejected,
because they can hold a cell's only copy.

A related lead is no bug, by reading: a checkpoint that fails on a full disk keeps its partial snapshot. The node deletes it once
256 KiB are free. Deleting it earlier would only repeat the same checkpoint every few seconds, and wear the card.

## Cost

None.

## Test

`one_replica_id_fits_into_the_documented_reserve` and `known_issue_retired_files_exceed_the_documented_reserve` in
`crates/storage/tests/storage/compaction.rs`.
