# A value overtook a QoS 2 command on a healthy swarm

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

After 1.2 s of packet loss, paho got `CLOSED` and then the dose that had preceded it.

## Cause

A value passed any command after 1 s, also one that waited only for the client's PUBREC.

## Fix

A value waits for the earlier commands of its cell. After 10 s without an answer from the client, the command is cancelled and reported as a gap.

## Cost

A value can wait 10 s for a client that does not answer, instead of 1 s. Fallbacks do not wait.

## Test

`test_holds_a_value_behind_a_command_until_its_late_pubrec` and `test_cancels_an_unanswered_command_that_a_value_of_its_cell_waits_for` in `tests/mqtt/test_delivery.py`.
