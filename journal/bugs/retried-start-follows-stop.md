# The fix of K18 let a failed `start` follow its `stop`

## Status

Fixed, unless `start` changes only what the run that set it has changed, and `stop` changes only other things.

## Found by

An independent model tester of the fixes.

## Symptom

`start` failed, `stop` emitted `close`, and the retry of `start` emitted `open`. Release 0.4.0 parked it.

## Cause

One state key in common with the run that set it made a timer count as that run's completion.

## Fix

The retry may change only what that run has changed, and no later timer has.

## Cost

A `stop` that also changes something else is parked after an unrelated timer, as in 0.4.0.

## Test

`tests/regressions/test_retried_start_follows_stop.py`.
