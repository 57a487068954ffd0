# Overdue cron timers fired in the wrong order in the repeated autumn hour

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

After an outage from 01:17 to the second 02:02, `off` (minute 20) fired before `on` (minute 15).

## Cause

The last due time was searched backwards in local time, which misses the first instances of 02:03 to 02:59.

## Fix

In a repeated hour, the search also starts from the end of its first instance.

## Cost

None.

## Test

`last_due_time_can_be_in_the_first_instance_of_the_repeated_hour`.
