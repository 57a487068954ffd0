# A backup omitted the directory's generation

## Status

Fixed.

## Found by

An independent model tester of the operator's tools, as a lead.

## Symptom

If only directory cells had the highest generation, a restore used that generation again, although cells created
after the backup had issued tokens in it.

## Cause

`restore` took the generation from the versions of user cells.

## Fix

`backup` reads each directory cell's version, and appends the highest generation after the last cell. Release 0.4.0
stops reading before that record, so the format version stays 3.

## Cost

One more read of each directory cell.

## Test

`test_restore_exceeds_a_generation_that_only_the_directory_has` in `tests/regressions/test_operations.py`.
