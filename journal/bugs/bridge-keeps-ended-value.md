# A bridged broker kept an ended value

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A broker kept serving "ON" after its cell was deleted, or, behind an MQTT 5 bridge, after a command had replaced it.

## Cause

Only the bridge flag of MQTT 3.1.1 made a node delete retained messages. A deletion pushed nothing for a value without a fallback.

## Fix

A client that subscribes with both No Local and Retain As Published, as Mosquitto does, counts as a bridge.

A deletion pushes the names and tokens of the values that it ends, and every read returns all ended values, in case that push is lost.
A connection remembers the token of each message that its broker retains, and deletes the message when that token or a later one has ended.
A value that ends while it is queued is sent without RETAIN.

A bridge's filter across cells lists all deleted cells, because the broker may retain a value from any earlier session.

Giving an ended value a new token was rejected. That token would also cancel the commands in flight on its topic, and could hide the
fallback of another name there.

## Cost

Any other client with both options also gets the empty messages. A bridge takes 40 bytes instead of 16 for each of up to 32,768 topics.
Each of its connections reads up to 32,768 deleted cells that match a wildcard, beside all the existing ones. That [takes seconds](../device-check.md#a-bridge-after-many-deletions).

## Test

`test_deletes_a_replaced_value_at_an_mqtt_5_bridge`, `test_deletes_the_value_of_a_deleted_cell_at_a_bridge` and
`test_deletes_a_value_whose_cell_was_deleted_while_its_bridge_was_away` in `tests/mqtt/test_delivery.py`;
`subscriber_learns_of_a_value_that_a_deletion_has_ended` in the scripted suite.
`test_deletes_a_value_at_a_bridge_without_a_session` in `tests/regressions/test_stream_faults.py`.
