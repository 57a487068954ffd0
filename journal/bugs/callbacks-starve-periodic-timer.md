# A backlog of callbacks stopped a periodic timer

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A timer with a period of 250 ms did not fire for 20 s, while 1,700 callbacks of its cell ran.

## Cause

Timers run in the order of their last due times. That of a repeating timer keeps advancing, so any timer that had
waited for a period preceded it.

## Fix

A repeating timer precedes a delay, callback or retry that began after the timer first became due.

## Cost

None. During a backlog, the timer fires once per pass through it.

## Test

`backlog_of_delays_does_not_starve_a_repeating_timer` in `scripted/timers.rs`.
