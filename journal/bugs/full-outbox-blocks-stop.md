# A full outbox holds back a periodic timer, or a device's later publishes

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

A periodic timer that reports to a cell without a majority stops after 3,072 sends, with its pump in the last state.
With 1,024 waiting sends, a reading that would add one waits, and so does the same device's later `stop` to that
cell.

## Cause

The fixes of K6 and K9. Release 0.4.0 dropped the send, or the acknowledged reading, and went on.

## Fix

Not attempted. The fixes stay, because the old behaviour lost data silently and needed the same outage. Left to try:
drop sends that have an expiry or `onError` instead of failing their timer, and return the failure to MQTT 5
clients.

## Cost

None.

## Test

The two tests in `tests/regressions/test_full_outbox.py`.
