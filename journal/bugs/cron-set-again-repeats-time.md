# A cron timer that was set again fired twice in the repeated autumn hour

## Status

Partly fixed. A run that cancels the timer before it sets it again still loses that record. That was not attempted.

## Found by

An independent model tester of the core, as a lead.

## Symptom

A cell that sets its `30 2 * * *` timer with each reading dosed at both instances of 02:30.

## Cause

The new timer had no record of the firing of the one that it replaced.

## Fix

A timer with the same name and expression inherits that record.

## Cost

None.

## Test

`test_cron_timer_that_is_set_again_does_not_repeat_a_fired_time`, whose `cancelled_cron_timer` case is expected to fail.
