# An `onError` that repeats its send stops a periodic timer

## Status

Fixed by the [new outbox limits](../outbox-limits.md). The rest of this entry describes release 0.5.0.

## Found by

An independent model tester of the fixes.

## Symptom

A periodic timer sent reports of 4 KB to a cell without a majority, and `onError` sent each again. After 390 reports the timer stayed
`retrying` with `outbox_full`, and no `onError` committed, until the destination returned. No send was lost, and a one-shot `stop` still
committed. Both of two runs had no firing in 12 s, against 60 firings with an `onError` that does not send.

## Cause

From reading the code: `postpone_new_callbacks` marks the callbacks of repeated refusals as failed. Once they hold 768 KiB,
`can_report_refusals` in `check_outbox_capacity` is false, so the timer's whole run fails. 98297c5 did not cover this case.

## Fix

None keeps all promises. Each firing adds a report that must be stored, as a send or as the argument of its `onError`. That callback
sends it again, so no report ends before the destination returns, and their number grows with each firing. With bounded storage, either a
firing waits, or a report is dropped without its `onError`. The wait loses nothing, and `doctor` reports the timer.

## Cost

None.

## Test

`resending_callbacks_stop_no_periodic_timer` in `scripted/sends.rs`.
