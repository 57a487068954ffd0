# A filter whose QoS rose twice repeated doses

## Status

Fixed.

## Found by

A review of the code.

## Symptom

A session got doses at QoS 0, subscribed again at QoS 1 and then at QoS 2, and resumed. It got those doses again.

## Cause

The record does not show what was sent at QoS 0, so a rise from it stores a new start of the filter. The next change stored the original start again.

## Fix

The connection remembers the time of the rise.

## Cost

None.

## Test

`test_repeats_no_command_after_a_filter_rises_from_qos_0_in_two_steps` in `tests/mqtt/test_filter_changes.py`.
