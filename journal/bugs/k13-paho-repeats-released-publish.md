# paho 2.1 publishes a released QoS 2 message again

## Status

Open. No server can fix it.

## Found by

The history test of `tests/mqtt/test_node_failures.py`.

## Symptom

A reading runs twice if its PUBCOMP is lost, for example in a node failure, and paho's next attempt to reconnect
gets no CONNACK.

## Cause

paho moves the message from "resend PUBREL" back to "publish", and sends it without DUP. MQTT-4.3.3-1 forbids that.

## Fix

None. Two histories of the real paho client were recorded, and their bytes were equal:

1. It publishes `7`, sends PUBREL, loses the PUBCOMP, fails to connect once, and connects. One message must run.
2. It publishes `7`, and gets the PUBCOMP. Its process restarts, publishes a new `7`, fails to connect once, and
   connects. Two messages must run.

Both end with a PUBLISH of the same packet ID and payload, without DUP, directly after CONNACK. paho holds that message
in the same state in both, so no packet from the node can separate them. Any rule that drops the first drops the second.
A message ID in the topic or the user properties avoids the bug.

## Cost

None.

## Test

`test_known_issue_ignores_a_publish_that_paho_repeats_after_a_lost_pubcomp` in `tests/mqtt/test_resends.py`.
