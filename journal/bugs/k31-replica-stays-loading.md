# K31: a replica could stay loading

## Status

Not reproduced. Commit a1be67f had fixed it before 0.4.0, and the list of defects was outdated.

## Found by

A [code review](../code-review.md).

## Symptom

None was observed.

## Cause

`Record::finish_load` ignored deltas that arrived during a load and did not apply.

## Fix

Such a replica counts as damaged, and copies the value from another.

## Cost

None.

## Test

`replica_is_repaired_if_a_delta_that_arrived_during_its_load_does_not_apply` in `crates/protocol/tests/scripted/damaged_values.rs`.
