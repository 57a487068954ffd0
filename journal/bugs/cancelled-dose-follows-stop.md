# A cancelled dose ran after its stop

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A dose was cancelled for a missing PUBREC. A connection without the record sent it after the stop.

## Cause

Only the record had the cancellation, and its copy omitted the cursors of patterns.

## Fix

A value that passes a command raises the floor also while the record is available. The copy includes the cursors.

## Cost

One write for such a value.

## Test

`test_a_cancelled_command_stays_cancelled_without_the_record` in `tests/regressions/test_resumption_cancels_commands.py`.
