# A reverted route sent doses after their stop

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A route was narrowed and reverted. Four waiting doses then followed a later stop.

## Cause

The old feed kept its position while an overlapping feed delivered later events.

## Fix

Such a position is dropped once any feed may overlap it.

## Cost

Those commands are lost, with a gap.

## Test

`test_sends_no_command_after_a_later_value_when_a_route_is_reverted` in `tests/mqtt/test_filter_changes.py`.
