# A restored cell of a removed type never answered

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

After a restore and a new deployment of a removed type, one of its cells gave 503 to every call.

## Cause

The backup lacks the type, so its numbers start at 1 again. The import reset the cell's lowest deployment number
only if the cell was deleted, and an error record had revived this one.

## Fix

The import resets the number in every cell whose type the backup lacks.

## Cost

None.

## Test

`cell_of_a_type_that_the_backup_lacks_accepts_any_deployment` in `crates/protocol/tests/scripted/backup.rs`.
