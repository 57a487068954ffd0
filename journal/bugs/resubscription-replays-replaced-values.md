# A second SUBSCRIBE replayed replaced values

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A client unsubscribed, the cell emitted ON and OFF, and the client subscribed again. It got ON and then OFF.

## Cause

Only a topic without a token was checked against its filter's start.

## Fix

No stored value from before the start is sent unless it is current.

## Cost

None.

## Test

`test_sends_no_replaced_value_at_a_second_subscription` in `tests/mqtt/test_delivery.py`.
