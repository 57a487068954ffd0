# The outbox reserve for cycles has two regressions

## Status

Fixed by the [new outbox limits](../outbox-limits.md). The rest of this entry describes release 0.5.0.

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

In `scripted/send_graphs`: `growing_ring_drains_and_keeps_the_sends_of_its_timers`, `hub_with_full_outboxes_drains`
and `ring_of_20_cells_drains_without_loss`.
