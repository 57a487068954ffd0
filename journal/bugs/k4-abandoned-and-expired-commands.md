# Abandoned commands ended QoS 2 for a session, and expired ones were not reported

## Status

Partly fixed. It is open for MQTT 3.1.1, and for MQTT 5 once the client's Receive Maximum is used up.

## Found by

A review of the documented limits.

## Symptom

After 16 abandoned QoS 2 commands, each command had one attempt at QoS 1. A command that expired while its client was away left no report.

## Cause

An abandoned exchange keeps a slot of the client, and the node assumed Mosquitto's 20 slots for every client. A read omitted expired events.

## Fix

A read names the expired commands, and the connection reports them. With MQTT 5, the client's Receive Maximum is the limit, up to 8,192.

MQTT 3.1.1 states no limit, and has no packet that frees a slot without releasing its message. Three ways around that were rejected by reasoning.
Replacing the PUBLISH before its PUBREL releases the old dose in a conforming client. Ending the session does not make paho or Mosquitto discard their exchanges.
Continuing at QoS 2 makes a Mosquitto bridge discard every later command. Doing so only for clients without the bridge flag was
rejected too: a bridge with `try_private false` sends none, and firmware can have a fixed table. No packet of MQTT 3.1.1 reports such a discard, so the loss would be silent.

## Cost

None.

## Test

`test_reports_a_command_that_expires_while_its_client_is_away`, `test_keeps_qos_2_after_16_abandoned_commands_in_mqtt_5` and
`test_known_issue_keeps_qos_2_after_16_abandoned_commands` in `tests/mqtt/test_delivery.py`.
