# A slewed clock makes a client treat fresh events as expired

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

With a clock that ran 8% fast, as chrony allows during a large correction, every "on" of 600 ms arrived as its
fallback after 8 s.

## Cause

The [fix of T25](t25-expired-event-in-client-buffer.md) counts all drift above 0.05% as time in buffers, until the
stream reconnects.

## Fix

Not attempted. That fix stays, because this error leaves a relay off, and the old one switched it on. Left to try:
reconnect when the delay stays high over several heartbeats for which the client had to wait.

## Cost

None.

## Test

`tests/regressions/test_subscription_clock_drift.py`.
