# `doctor` did not report an interrupted restore

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

Every call got `unavailable`, while `doctor` exited with 0.

## Cause

No check read the restore's state.

## Fix

`doctor`, `status` and the dashboard get the error `unfinished_restore`. `/readyz` is unchanged, because the
requests of `restore` must pass a load balancer.

## Cost

None.

## Test

`test_doctor_reports_an_interrupted_restore` in `tests/regressions/test_operations.py`.
