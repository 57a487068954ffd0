# A Mosquitto bridge repeats its retained messages at each connection

## Status

Open. The node cannot tell a repetition from a new message.

## Found by

The authors.

## Symptom

After a bridge reconnects, each retained message of its broker calls its method again.

## Cause

A trace of Mosquitto 2.0.11 shows two copies of each QoS 1 message after every CONNACK. They have new packet IDs and
no DUP, and nothing marks their start or end. A live or queued message has the same flags.

## Fix

None. Two designs were worked out and not built: the last payload of each topic in the session's record, and the
same in the cell. Both would acknowledge and drop a real message that repeats its topic's payload while the bridge
is away, so they trade a repetition that QoS 1 permits for a loss. `bridge_outgoing_retain false` was tried: it
clears the flag, and still sends the copies. A message ID in the topic, or publishing without retain, avoids the
bug.

## Cost

None.

## Test

`test_known_issue_ignores_the_retained_messages_that_a_bridge_repeats` in `tests/mqtt/test_resends.py`.
