# A will ran after its client had reconnected

## Status

Partly fixed. A will still runs if its client has reconnected to a node that is cut off. No fix exists for that.

## Found by

An independent model tester of MQTT.

## Symptom

A connected device was marked offline: when the will's cell returned from an outage, or when the device had moved to
another node while its record had no majority. After the first fix, a recorded history had two more such wills.

## Cause

The will's request waited up to 10 s for its cell, and nothing could withdraw it. Without the record, the node looked
only at its own connections.

In the history, one client had reconnected on the same side of a partition as its previous node. Its will ran 1.9 s
after the heal. Only the new node knew of the connection, and only while it lasted. A will ignores a node that counts
as down or does not answer, as is common after a heal; the logs do not show which applied. The other client had
reconnected to one of two cut-off nodes, and the five others ran its will during the partition.

## Fix

A will is submitted only after its cell has answered a read, and the record has then confirmed the owner. A will that
has waited, or that a sweep runs, also asks every live node for a later connection.

All live nodes now remember a connection that was accepted without its record, and its own node stores it until the
record has it. Any one of them can therefore discard the will, also after that connection has ended.

A repeat of the history showed one more path. If a client proved to have no session to resume, its will ignored the record
and the Will Delay, and ran as soon as no later connection was open. It now settles through the record like any other, and
an open later connection discards a will for good.

Two promises conflict for a reconnection to a cut-off node. That node cannot tell the partition from a failure of the other nodes, in which
a client must connect within 3 s without its record. The other side gets the same messages as if the client had not reconnected, and must then
run the will. A will can also commit just after a CONNACK, if it was submitted before it.

## Cost

Two more quorum reads for each will, and in an outage or after a node failure a call to every node.

## Test

Open: `test_known_issue_discards_the_will_at_a_reconnection_to_a_cut_off_node`. Fixed: the `test_discards_a_will_*`
tests in `tests/regressions/test_mqtt_connection_faults.py`.
`test_delays_the_will_of_a_client_that_proves_to_have_no_session` shows the last path.
