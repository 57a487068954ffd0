# Unrelated callbacks park a failed `stop`

## Status

Partly fixed. Callbacks without an output park no timer. The one-shot timer that makes their sends does, as in 0.4.0, so the reported case is still parked.

## Found by

An independent model tester of the fixes.

## Symptom

`stop` fails, and an unrelated one-shot timer then polls 8 sensors with `onReply`. `stop` is parked and reported,
and the pump stays on.

## Cause

The failed timer stored each callback for its dry runs, and was parked beyond 8 distinct calls or 1 KiB.

## Fix

Callbacks are no longer stored or counted. No safe fix exists for the poll itself: if its send means "close the valve" and the
failed timer is `start`, the cell sees the same effects, and the retry [must not run](retried-start-follows-stop.md).

## Cost

A poll of fewer than 8 sensors parks the `stop` too.

## Test

`test_unrelated_callbacks_do_not_park_a_stop` in `tests/regressions/test_callbacks.py`. Its case `schedulePoll` is expected to fail.
