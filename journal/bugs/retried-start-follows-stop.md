# The fix of K18 let a failed `start` follow its `stop`

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

`start` failed, `stop` emitted `close`, and the retry of `start` emitted `open`. Release 0.4.0 parked it.

## Cause

One state key in common with the run that set it made a timer count as that run's completion.

## Fix

A later timer that emits, sends or sets a repeating timer parks the failed one at once, as in 0.4.0. After one that only wrote
state, dry runs in both orders must end with the same whole state, and the two must not both read the time. So a retry
commits only if the cell's state, and the sequence of the two timers' outputs, are those of a run on time. An output of a third handler
after the later timer parks it too: an independent model tester showed a control loop that sent what `stop` had written.

Two earlier versions compared the names of the outputs. No such rule can work: a `start` that replaces the event of its setter, and a
`stop` that emits another, equal a dose's `stop` and a report [up to names](k18-parked-stop-and-stale-on.md).

## Cost

A failed `stop` is parked, and reported, after a report that emits or sends, as in 0.4.0.

## Test

`tests/regressions/test_retried_start_follows_stop.py`, `tests/regressions/test_late_timer_retry.py`, and
`failed_start_is_parked_by_a_stop_that_shares_nothing_with_it` in `scripted/timers.rs`.
`known_issue_failed_stop_is_parked_after_an_unrelated_timer_that_emits` shows the cost.
