# A node without MQTT went unreported, and could hold a floating address

## Status

Fixed. The node still starts, because the manual of 0.4.0 lets several nodes share a machine without `--mqtt`.

## Found by

A review of the documents (C56).

## Symptom

If another program, such as a broker, had port 1883, only the node's log said so. By the code, the node still held floating
addresses, so that program would get and acknowledge the publishes of their devices.

## Cause

Neither `doctor` nor the election of addresses considered a missing listener.

## Fix

Such a node holds no floating address, and `doctor` reports `mqtt_disabled`.

## Cost

A node that served only HTTP on a floating address now needs a free `--mqtt` port.

## Test

`test_node_whose_mqtt_port_is_taken_is_reported_and_holds_no_floating_address` in `tests/regressions/test_node_faults.py`.
