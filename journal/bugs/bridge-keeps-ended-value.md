# A bridged broker kept an ended value

## Status

Partly fixed. The deletion of a cell is open.

## Found by

An independent model tester of client histories.

## Symptom

A broker kept serving "ON" after its cell was deleted, or, behind an MQTT 5 bridge, after a command had replaced it.

## Cause

Only the bridge flag of MQTT 3.1.1 made a node delete retained messages. A deletion pushed nothing for a value without a fallback.

## Fix

A client that subscribes with both No Local and Retain As Published, as Mosquitto does, counts as a bridge.

Left to try: give a value that a deletion ends a new token, and make subscribers read the cell. That token would also cancel the commands
in flight on its topic, and could hide the fallback of another name there, so it was not built.

## Cost

Any other client with both options also gets the empty messages.

## Test

`test_deletes_a_replaced_value_at_an_mqtt_5_bridge` and `test_known_issue_deletes_the_value_of_a_deleted_cell_at_a_bridge` in `tests/mqtt/test_delivery.py`.
