# A leftover outcome made a later restore do nothing

## Status

Fixed.

## Found by

A reading of the code.

## Symptom

`restore` was interrupted after its last import, and the nodes finished it. At any later time, a restore of the same
file reported success and imported nothing, even into a swarm without user cells.

## Cause

The outcome stays in the catalog until a command has reported it, so that a rerun can do that. It never expired.

## Fix

A swarm without user cells is always restored again. Otherwise a rerun reports the outcome only within an hour of
swarm time after the restore's end, and is then refused like any restore into a used swarm. Within that hour a rerun
cannot be told from a new attempt; the command says that an earlier run imported the file.

## Cost

A rerun after that hour fails with `conflict`, although the restore is complete.

## Test

`test_unreported_outcome_does_not_skip_a_restore_into_an_empty_swarm` in `tests/regressions/test_operations.py`.
`only_the_outcome_of_a_finished_restore_expires` in `crates/control/src/backup.rs`.
