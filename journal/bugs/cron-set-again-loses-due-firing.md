# A cron timer that was set again lost a firing that was due

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A blackout spanned `on` and `off`. After `on` had fired, a sensor's call set the same schedule again, and the lights stayed on until the
next day. A migration hook that set two timers with the same time skipped the second one likewise.

## Cause

The new timer always began at the next time in the future.

## Fix

A timer with the same name, expression and method keeps a due firing, unless the run cancels it. The retry of a firing that has
failed, and was reported, is still replaced.

## Cost

To skip an overdue firing, a run must cancel the timer before it sets it.

## Test

`cron_timer_that_is_set_again_keeps_its_due_firing_unless_it_is_cancelled_or_changed` in `scripted/timers.rs`.
