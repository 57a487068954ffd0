# A delayed first request ended a running restore

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

The node that served the first request of `restore` was cut off for 10 s, and the command retried through another.
When the node returned, the restore ended. About 140 of 200 cells answered from empty state, and a rerun was refused.

## Cause

After its commit, the request checks again for user cells, and cancelled the restore if it found one. It found the
cells that the retry had imported.

## Fix

The catalog records that this check is pending, and no import is admitted meanwhile. Every request that sees the record
makes the check. The first to commit its result removes the record, and a later result changes nothing.

## Cost

One more catalog change for each restore.

## Test

`test_delayed_first_request_does_not_end_the_restore_of_its_retry` in `tests/regressions/test_operations.py`.
