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

The standard decides between them: after a PUBCOMP, a PUBLISH with that packet ID is a new message (MQTT-4.3.3-2, and MQTT-4.3.3-12 in version 5).
Each narrower rule was checked against paho's source, and still drops a new reading:

| Take it for a repetition only if | The new reading that is lost |
| --- | --- |
| The previous connection ended without DISCONNECT, or just before | A watchdog restarts the process. |
| Its packet ID is above 1 | paho numbers from 1 after each start, so a program that subscribes or publishes first reaches the same ID again. |
| The PUBCOMP had no TCP acknowledgement, or its node failed | The client got the PUBCOMP and lost power, or both restarted in a blackout. |

Delaying the PUBCOMP only lengthens the interval in which paho has this state. A message ID in the topic or the user properties avoids the bug.

## Cost

None.

## Test

`test_known_issue_ignores_a_publish_that_paho_repeats_after_a_lost_pubcomp` in `tests/mqtt/test_resends.py`.
