# A Mosquitto bridge repeats its retained messages at each connection

## Status

Open. The node cannot tell a repetition from a new message.

## Found by

The authors.

## Symptom

After a bridge reconnects, each retained message of its broker calls its method again.

## Cause

`bridge__on_connect` queues a copy of each retained message, with a new packet ID and no DUP. The bridge subscribes with
Retain As Published, so a live or queued message has the same flags. Mosquitto 2.0.11 queues another copy before it connects.

## Fix

None. These are the packet IDs that Mosquitto 2.0.11 sent after a reconnection. Each publish has the retain flag, and the
payload that the node has already acknowledged.

| While the bridge was away | Its own packets | Publishes |
| --- | --- | --- |
| Nothing happened | 5, 6 | 7 (copy), 4 (copy) |
| The device published again | 6, 7 | 4 (new), 8 (copy), 5 (copy) |
| It cleared the topic, and published during the handshake | 5, 6 | 4 (new), 7 (copy) |

Comparing payloads drops the new messages of the last two rows. Comparing packet IDs fails too: 4 is a copy in the first
row and new in the last. ID 7 is a new message if the topic was cleared and the device publishes just after CONNACK. Only
the reversed order in the first row marks its copies. It comes from that release's second copy, and shows only after the
node has had to decide on ID 7.

So any filter drops some new publish, which breaks "at least once". QoS 1 permits the repetition, and the standard requires
the node to run it: a PUBLISH whose packet ID has no open exchange is a new message (MQTT-4.3.2-2, MQTT-4.3.3-2).

`bridge_outgoing_retain false` clears the flag, and still sends the copies. A message ID in the topic, or publishing
without retain, avoids the bug.

## Cost

None.

## Test

`test_known_issue_ignores_the_retained_messages_that_a_bridge_repeats` in `tests/mqtt/test_resends.py`.
