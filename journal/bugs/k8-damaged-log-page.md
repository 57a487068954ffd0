# K8: one damaged log page retires a whole node

## Status

Open. No confirmed write is lost, and no answer is wrong.

## Found by

A review of the storage design.

## Symptom

With one damaged page on each of three nodes, their common cells are unavailable until `recover`, although each record has intact copies.

## Cause

A damaged entry no longer says which cell it belonged to, so the node cannot know which promises and votes it has forgotten.

## Fix

None was built. Keeping the replica ID needs a second copy of each commit's cell IDs, for example in the next commit's
padding, and a recovery that continues past a gap. That is a new disk format. Without it, any cell could have lost a vote,
and retiring is the only safe result. `recover` reads the retired files.

## Cost

None.

## Test

`known_issue_one_damaged_log_entry_retires_every_replica` in `crates/storage/tests/storage/corruption.rs`.
