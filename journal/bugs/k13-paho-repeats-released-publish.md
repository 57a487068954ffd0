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

None. The node receives the same bytes as from a conforming client that got the PUBCOMP and sends the same payload
with the same packet ID, which must run. Remembering released packet IDs would drop that publish. A PUBREC would
correct paho's state, but paho sends its PUBLISH before it reads anything after CONNACK. A message ID in the topic
or the user properties avoids the bug.

## Cost

None.

## Test

`test_known_issue_ignores_a_publish_that_paho_repeats_after_a_lost_pubcomp` in `tests/mqtt/test_resends.py`.
