# A node that missed a route dropped publishes, or sent them to the previous cell

## Status

Partly fixed. Nodes that are cut off together, and hold a majority of the previous cell, still call it. No fix exists
for that.

## Found by

An independent model tester of MQTT.

## Symptom

A node was cut off during `route add`. It acknowledged readings on the new topic, and dropped them as `unrouted`. If
the route had been replaced, the readings reached the previous cell after the heal.

## Cause

The decision came from the node's own copy of the catalog, and a submitted call cannot be withdrawn.

## Fix

A publish that calls nothing waits for a quorum read of the catalog that began after its arrival, and resolves again
if its routes have changed. It does not block later publishes, because devices send unrouted topics all the time. A
cache of confirmed misses, or a time limit on the wait, would drop readings again whenever the catalog's majority is
on the other side of a partition.

A read of the catalog for every publish would make every cell depend on it. Instead, a node that no peer has answered
for 1.2 s, or that misses half of the members, reads the cell before it submits a call. A protocol message to a member
that counts as down carries the sender's catalog version, so the answer reveals a missed change. The node fetches it,
and resolves the publish again. A will does the same. Waiting for any peer's acknowledgement is not enough: two nodes
that are cut off together confirm each other.

A route that was only removed still applies to a waiting publish, which may be older than the removal.

Two cases remain. In each, a node reaches a cell's majority but not the catalog's, and gets the same messages in two executions:

| The publish | The other nodes are down | They are cut off, and have changed a route |
| --- | --- | --- |
| Matches a known route | It must run: a cell with a majority answers, and needs no read of the catalog. | It must not run: a route applies to every node. |
| Matches none | It must be acknowledged, so that later publishes pass it in the client's window. | It must not be: an acknowledgement follows the commit. |

The other side could refuse the change instead. It would have to do so whenever three nodes are down, and at 300 boards that is common.
Storing unrouted publishes for later would still acknowledge them before their commit, and reorder them.

## Cost

An unrouted publish takes one catalog read. While the catalog has no majority, such publishes fill the client's
window. On the smaller side of a partition, publishes take one more quorum read of their cell.

## Test

Open: `test_known_issue_follows_a_route_that_was_replaced_during_a_partition`. Fixed:
`test_runs_publishes_on_routes_that_their_node_has_missed` and
`test_follows_a_route_that_was_replaced_while_its_node_was_unreachable` in
`tests/regressions/test_mqtt_publish_faults.py`.
`test_known_issue_unrouted_publishes_leave_room_in_the_window` shows the cost for a client's window.
