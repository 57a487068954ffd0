# A deployment during an interrupted restore ran the migration hook twice

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

The cells that the first run had imported held 5,000,000 instead of 5,000, and the confirmed deployment was
replaced.

## Cause

The second run deployed the backup's module under a higher number, and skipped the cells that had the first number.

## Fix

The catalog edits of `deploy`, `deployment rollback` and `deployment remove`, and their dry runs, fail with
`conflict` during a restore. A type is imported only while the imports are open, so a delayed import replaces no
later deployment.

## Cost

Types cannot change until a restore ends.

## Test

`test_types_cannot_change_during_an_interrupted_restore` in `tests/regressions/test_operations.py`.
