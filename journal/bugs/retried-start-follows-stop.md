# The fix of K18 let a failed `start` follow its `stop`

## Status

Fixed, unless `start` replaces an output or a key of the run that set it, and `stop` touches none of its outputs and keys even in a dry
run after it. That program equals a dose, its `stop` and a report, [up to names](k18-parked-stop-and-stale-on.md).

## Found by

An independent model tester of the fixes.

## Symptom

`start` failed, `stop` emitted `close`, and the retry of `start` emitted `open`. Release 0.4.0 parked it.

## Cause

One state key in common with the run that set it made a timer count as that run's completion.

## Fix

The retry may use only event names and destinations of that run that no later timer has used, and must not merely repeat its
outputs. A dry run finds a `stop` that did nothing only because `start` had not run.

## Cost

A `stop` with a further event name or destination is parked after an unrelated timer, as in 0.4.0.

## Test

`tests/regressions/test_retried_start_follows_stop.py`.
`tests/regressions/test_late_timer_retry.py` has the conditional `stop`, and
`known_issue_start_follows_a_stop_that_shares_nothing_with_it` in `scripted/timers.rs` the remaining case.
