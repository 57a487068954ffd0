# A QoS 1 resend ran twice if the network delayed the PUBACK

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

The node's packets to a client were lost for 1 s. The client resent on the same connection, and the reading ran
twice.

## Cause

The node remembered acknowledged publishes only after a delay of its own, and only 256 of them, although 1,024 can
be pending.

## Fix

It remembers every one, by packet ID and a hash of its content, for at least 60 s or 2,048 acknowledgements. After
60 s, TCP has delivered the PUBACK or closed the connection. The time does not advance while the connection is
throttled.

## Cost

4 bytes for each recent publish, and at most 16 KiB for a connection.

## Test

`test_ignores_qos_1_resends_that_cross_prompt_pubacks` in `tests/mqtt/test_resends.py`.
