# `mosquitto_sub` got one dose twice and missed the next

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

After a lost PUBREC and two reconnections, `mosquitto_sub -c -q 2` printed dose 1 in place of dose 2.

## Cause

The client keeps a second copy of a resent PUBLISH, and releases it at the next PUBREL with that packet ID. Each connection began with the same ID.

## Fix

A session stores the IDs with which it has resent a QoS 2 PUBLISH, up to 8,192, and does not use them again. A stored counter would only
have postponed the error until it wrapped. Each connection also starts at a random ID, because that client keeps packets through a clean start.

## Cost

Up to 256 small entries in a session's record.

## Test

`test_sends_no_later_command_with_the_packet_id_of_a_resent_one` in `tests/mqtt/test_delivery.py`.
