# A bridged broker kept serving a replaced value

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

A light that reconnected to a Mosquitto bridge got OFF, although an ON with an expiry had replaced it.

## Cause

A value with an expiry, like a command, goes to a bridge without RETAIN. That leaves the earlier retained message in place.

## Fix

The node first deletes the retained message with an empty publish, also for values that ended while the bridge was away. A topic that has only commands never gets one.

## Cost

The broker's subscribers see that empty message.

## Test

`test_deletes_a_replaced_value_at_a_bridged_broker` in `tests/mqtt/test_delivery.py`.
