# A live fallback was flagged as retained

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

After a reconnection, the "off" at a value's expiry had RETAIN. A client that ignores retained messages kept its relay on.

## Cause

The fallback copied the flag of the replayed value.

## Fix

The fallback of a value that was sent has RETAIN only with Retain As Published.

## Cost

None.

## Test

`test_does_not_flag_the_fallback_of_a_replayed_value_as_retained` in `tests/mqtt/test_delivery.py`.
