# A DELETE that gets 404 leaves a deleted cell

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

After such a DELETE with a message ID, the name has version 1, inspection shows a deleted cell, and another DELETE
succeeds. No data is lost.

## Cause

The [stored outcome](delete-answered-404-runs-later.md) needs a cell.

## Fix

Not attempted. It needs a marker for a cell that was never used.

## Cost

None.

## Test

`tests/regressions/test_repeated_deletion.py`.
