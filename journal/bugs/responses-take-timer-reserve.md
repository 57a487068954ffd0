# Responses take the outbox reserve of timers

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A gateway polled a zone, and forwarded each response to an archive that had no majority for about 27 s. The zone's timers then committed
without their sends to the gateway, which had its majority: 0 of 3 reports and 12 of 20 stops of 1 KB arrived. `onError` reported the
others. Both of two runs failed. All sends arrived with the archive available, and in a build before the regression.

## Cause

`finish_incoming_send` granted `RunKind::Response` whenever the source deferred this cell's sends, even if a third cell was the reason.
Responses then filled 320% of the quota. That left nothing to repeating timers (300%) and callbacks (315%), and 12.8 KiB instead of
320 KiB to a `stop` (325%). This is a regression of 59a1688, which 1560f6b fixed only in part.

## Fix

A deferral carries a *wait chain*: the cell to which the destination's outbox is full, followed by the chain of that cell's last deferral.
A run gets the higher quota only if the chain of each of its full destinations leads back to the very send that it handles. A chain that
ends at an unavailable cell grants nothing.

Rejected: not counting responses toward the quotas of timers. The timers of both cells could then fill the capacity that responses need,
and [the deadlock](outbox-deadlock-after-partition.md) would return.

## Cost

A deferral has up to 171 more bytes. While a real cycle is saturated, its sends still leave a `stop` only 51 sends and 12.8 KiB to the next cell of that cycle.

## Test

`responses_to_a_cell_that_waits_for_a_third_leave_the_reserve_of_timers` in `scripted/sends.rs`.
