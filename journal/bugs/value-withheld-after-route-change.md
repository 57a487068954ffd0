# A relay never got its current value after its route had changed the event

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

An operator corrected a route from the event `light` to `valve`. The connected relay stayed at the light's ON, even after another SUBSCRIBE.

## Cause

A topic got no value with a lower token than its last one, which came from the old route.

## Fix

A filter that loses a route also gets its current values, and an event from before that change no longer holds them back.

## Cost

Removing a route sends the current values of its filters again.

## Test

`test_sends_the_current_value_after_a_route_changes_its_event` in `tests/mqtt/test_delivery.py`.
