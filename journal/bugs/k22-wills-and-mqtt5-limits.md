# Wills ran after a DISCONNECT, and two MQTT 5 limits were not kept

## Status

Partly fixed. A will still runs after a DISCONNECT that reaches a node which is cut off, or which fails within 250 ms.
No fix exists for the first.

## Found by

The authors.

## Symptom

27 wills ran after a DISCONNECT around faults. A client could exceed Receive Maximum. An event that fitted the
client's Maximum Packet Size was dropped because of `cell-event-id`. A takeover discards the will.

## Cause

A DISCONNECT that its record could not take was only in memory, and was abandoned if the client connected again. The
node stopped reading instead of counting. The codec's size check included the node's own properties, and the longest
fixed header.

## Fix

Such a DISCONNECT goes to the node's disk after 250 ms, or at a minority at once and before the socket closes. It is kept beside a later connection until the record has
it. The node also announces it to all live nodes, so it survives the node's failure.

The other nodes get the same messages whether a node fails just before a DISCONNECT, or is cut off or fails just after it. In the first execution
the will must run, and in the second it must not. MQTT has no answer to a DISCONNECT that the node could delay or refuse.

A publish above Receive Maximum disconnects with 0x93. A PUBLISH that is too large loses its user properties before
it is dropped.

A takeover still discards the will, on purpose: the device is connected, and the will would mark it offline.

## Cost

A client that ignores Receive Maximum is disconnected, where it was slowed down.

## Test

`test_settles_wills_whose_node_restarts_during_an_outage`,
`test_discards_a_will_whose_node_fails_during_an_outage_of_its_record` and
`test_known_issue_discards_the_will_at_a_disconnect_to_a_cut_off_node` in
`tests/regressions/test_mqtt_connection_faults.py`; `test_disconnects_a_client_that_exceeds_receive_maximum` in
`tests/mqtt/test_resends.py`; `test_delivers_an_event_that_fits_only_without_its_id` in
`tests/mqtt/test_payload_limits.py`.
