# A relay that subscribed before a restore did not get its restored value

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

Devices that had subscribed to one cell each had no value after `restore`.

## Cause

The empty first read of the absent cell ended the replay, and the restored values were older than the filter.

## Fix

The feed of one cell sends a current value that follows its position to each topic that has had none, unless Retain Handling forbids that.

## Cost

None.

## Test

`test_a_subscriber_of_one_cell_gets_its_restored_value` in `tests/regressions/test_delivery_faults.py`.
