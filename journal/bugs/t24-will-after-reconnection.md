# A will ran after its client had reconnected

## Status

Partly fixed. Both reported cases are fixed. In one of three recorded histories under random faults after the fix, two
wills still ran after a reconnection. They are not traced, and no test shows them.

## Found by

An independent model tester of MQTT.

## Symptom

A connected device was marked offline: when the will's cell returned from an outage, or when the device had moved to
another node while its record had no majority.

## Cause

The will's request waited up to 10 s for its cell, and nothing could withdraw it. Without the record, the node
looked only at its own connections.

## Fix

A will is submitted only after its cell has answered a read, and the record has then confirmed the owner. A will
that has waited, or that a sweep runs, also asks every live node for a later connection, which the record may still
lack. Without the record, all of them must answer. One call to each node serves all waiting wills.

A will can still commit just after a CONNACK, if it was submitted before it.

## Cost

Two more quorum reads for each will, and in an outage or after a node failure a call to every node.

## Test

The two `test_discards_a_will_*` tests in `tests/regressions/test_mqtt_connection_faults.py`.
