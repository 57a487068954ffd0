# After an outage of unknown length, `stop` fired before its `start`

## Status

Fixed, and later [for periodic timers](blackout-shifts-periodic-timers.md) too.

## Found by

An independent model tester of the core.

## Symptom

`start` was set 6 s before a `stop` that was due 300 ms after it. After a blackout without clocks, `stop` fired first.

## Cause

The timeline resumes from its last stored reading. A delay that began after that reading counted from the restart, and so lost
less of its progress than an earlier one.

## Fix

The start of the latest delay proves how far the timeline had advanced, so the other delays of the cell count that time too.
For that, each of them also stores its progress on the timeline of the latest one.

## Cost

Up to 25 bytes per delay.

## Test

`outage_of_unknown_length_keeps_the_order_of_delays` in `scripted/timers.rs`.
