# A bridged broker kept a value whose replacement was not delivered

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

An event replaced a retained "ON", and expired during a pause of the bridge's node. The broker kept serving "ON".

## Cause

The node deleted a retained message only when it sent the replacing event.

## Fix

It also does so when it discards that event: because it has expired, is cancelled, is too large, or lacks the route's field.

## Cost

None.

## Test

`test_deletes_a_value_at_a_bridge_if_its_replacement_is_discarded` in `tests/mqtt/test_delivery.py`.
