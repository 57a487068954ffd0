# A failed call listed a deleted cell again

## Status

Fixed.

## Found by

Recorded before 0.4.0, and reproduced by an independent model tester of the known bugs.

## Symptom

A call with an invalid payload put a deleted cell back into `cell list`.

## Cause

The failure was stored in the cell's errors, and a cell with an error does not count as deleted.

## Fix

A failed call or send stores no error in a deleted cell. The caller or the source gets the error, and the node's metrics count it.

## Cost

`errors` does not show such a failure.

## Test

`failed_or_read_only_run_does_not_create_a_deleted_cell` in `scripted/sends.rs`.
