# Responses take the outbox reserve of timers

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

A gateway polled a zone, and forwarded each response to an archive that had no majority for about 27 s. The zone's timers then committed
without their sends to the gateway, which had its majority: 0 of 3 reports and 12 of 20 stops of 1 KB arrived. `onError` reported the
others. Both of two runs failed. All sends arrived with the archive available, and in a build before the regression.

## Cause

`finish_incoming_send` grants `RunKind::Response` whenever the source defers this cell's sends, even if a third cell is the reason.
Responses then fill 320% of the quota. That leaves nothing to repeating timers (300%) and callbacks (315%), and 12.8 KiB instead of
320 KiB to a `stop` (325%). This is a regression of 59a1688, which 1560f6b fixed only in part.

## Fix

No fix was attempted. The tester suggests not counting what responses hold above 200% toward the quotas of timers.

## Cost

None.

## Test

`known_issue_responses_take_the_reserve_of_timers` in `scripted/sends.rs`.
