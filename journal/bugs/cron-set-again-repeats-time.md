# A cron timer that was set again fired twice in the repeated autumn hour

## Status

Fixed.

## Found by

An independent model tester of the core, as a lead.

## Symptom

A cell that sets its `30 2 * * *` timer with each reading dosed at both instances of 02:30.

## Cause

The new timer had no record of the firing of the one that it replaced.

## Fix

A timer with the same name and expression inherits that record. Only a run's last change of each name is applied, so a cancellation
in the same run does not discard it. A timer that a later run sets after a committed cancellation is a new one.

## Cost

None.

## Test

`test_cron_timer_that_is_set_again_does_not_repeat_a_fired_time`.
