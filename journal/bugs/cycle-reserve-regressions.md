# The outbox reserve for cycles has two regressions

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

A timer in a growing ring of three cells lost 16 of 16 sends, with reports. A hub with ten cells stopped without a
report. With seven cells, the status briefly reported a false deadlock.

## Cause

Commit dac3dc5 grants the reserve also to a growing cycle, and sees only 16 hops.

## Fix

That commit stays, because without it a plain cycle of three cells stops permanently and silently.

## Cost

None.

## Test

None.
