# Commands lost their resend although no value waited

## Status

Fixed once the connection has been idle. Until then, the commands of all its cells get one attempt.

## Found by

An independent model tester of the fixes.

## Symptom

A dose was [sent without its record](resumption-cancels-queued-commands.md). Later the device's link went silent, and 4 commands of another cell were lost, with a report.

## Cause

The connection bypassed its record until that returned.

## Fix

The bypass ends when the client has acknowledged everything. Limiting it to one cell would let the waiting commands of other cells fill the queue,
and withhold the value.

## Cost

None.

## Test

`test_commands_wait_for_the_record_again_once_no_value_waits` in `tests/regressions/test_resumption_cancels_commands.py`.
