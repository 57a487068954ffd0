# An hourly cron timer fired twice after a change of zone

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

`0 * * * *` fired at 10:00, and again after `time zone` to an eastern zone, or to a western one and a step back of 9
s.

## Cause

The schedule kept the old zone's local time of its next occurrence, and forgot that it had fired.

## Fix

An hourly schedule converts its last firing and an overdue occurrence as instants, and searches its next one after
both.

## Cost

None.

## Test

`zone_change_neither_repeats_nor_omits_an_hourly_occurrence`.
