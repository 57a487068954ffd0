# Callbacks used up the outbox reserve of `stop`

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

Callbacks sent "on" to a pump without a majority until the outbox was full. The "off" of `stop` then failed, and the pump ended on.

## Cause

[A fix](full-outbox-blocks-stop.md) gave callbacks the quota of a final timer.

## Fix

Callbacks have a lower quota, which leaves a final timer 103 sends and 25 KiB.

## Cost

None. Other one-shot timers can still use up that reserve; the send then fails with a report, as in 0.4.0.

## Test

`callbacks_leave_a_reserve_for_a_final_timer` in `scripted/sends.rs`.
