# A QoS 2 publish ran twice if its route was renamed before the resend

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A client lost its PUBREC, the route got another name, and the resend dosed again.

## Cause

The sender of the message ID was a hash of the route's name.

## Fix

It is a hash of the method and the field. A receipt of 0.4.0 is recognized by its shorter encoding, and keeps the
old sender. A device's own message IDs are still deduplicated under the route's name, because cells store them that
way. [Other changes of a route](replaced-route-repeats-qos2-publish.md) have their own entry.

## Cost

None.

## Test

`test_recognizes_a_qos_2_resend_after_its_routes_are_renamed` in `tests/mqtt/test_resends.py`, and
`test_recognizes_a_qos_2_resend_by_a_receipt_of_the_previous_release` in
`tests/regressions/test_mqtt_publish_faults.py`.
