# A send to a read-only method created a deleted cell

## Status

Fixed.

## Found by

An independent model tester of cells.

## Symptom

Polling a deleted cell by a send listed it again, and polling an upgraded cell committed its migration.

## Cause

Only the ingress of a call looked up whether a method is read-only. Sends, timers and callbacks counted as writes.

## Fix

The run's outcome says whether its method was read-only. Such a run applies only its reply, and leaves a new or deleted cell unlisted.

## Cost

None.

## Test

`failed_or_read_only_run_does_not_create_a_deleted_cell` in `scripted/sends.rs`, and
`test_send_to_a_read_only_method_creates_no_cell_and_commits_no_migration` in `tests/regressions/test_cell_runs.py`.
