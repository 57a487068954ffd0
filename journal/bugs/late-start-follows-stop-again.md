# The dry runs let a failed `start` follow its `stop`

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A late `start` marked the pump as running, if `stop` wrote a separate timestamp, left its write to a callback, or set itself
again with another payload. Release 0.4.0 parked it.

## Cause

One key in common with the run that set it let a retry write any other key. The dry runs omitted callbacks, and all but the
last payload of a timer.

## Fix

A retry without an event or send may write no key of its own. The dry runs cover each distinct call of a later timer. A later timer
with a send, and so with a callback, [parks the failed one](retried-start-follows-stop.md).

## Cost

A `stop` that only writes state, and a further key of it, is parked after an unrelated timer, as in 0.4.0.

## Test

`failed_start_without_an_output_is_parked_if_it_writes_a_further_key` in `scripted/timers.rs`, and
`tests/regressions/test_late_timer_retry.py`.
