# Forwarded sends took the outbox reserve of `stop`

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

The last cell of a pipeline lost its majority. The `stop` timers of an earlier cell then committed without their sends.

## Cause

The first [fix of a deadlock](outbox-deadlock-after-partition.md) raised the quota of all sends under any backpressure.

## Fix

Only a run in [a cycle of full outboxes](responses-take-timer-reserve.md) gets the higher quota, which stays below that of a final timer.

## Cost

None.

## Test

`forwarded_sends_leave_the_reserve_of_timers_at_a_deferring_destination` in `scripted/sends.rs`.
