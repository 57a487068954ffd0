# Unrelated callbacks park a failed `stop`

## Status

Open. Release 0.4.0 parks it too.

## Found by

An independent model tester of the fixes.

## Symptom

`stop` fails, and an unrelated one-shot timer then polls 8 sensors with `onReply`. `stop` is parked and reported,
and the pump stays on.

## Cause

A callback [can be what stops a pump](late-start-follows-stop-again.md), so the failed timer stores it for its dry
runs. It stores at most 8 distinct calls and 1 KiB, and is parked beyond that.

## Fix

Not attempted. Keeping only the last call of each callback would pass this case, but would let a `start` follow a
stop that an earlier call had made.

## Cost

None.

## Test

`test_unrelated_callbacks_do_not_park_a_stop` in `tests/regressions/test_callbacks.py`.
