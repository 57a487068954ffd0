# A node that missed a route acknowledged and dropped publishes

## Status

Fixed for a publish that calls nothing. Partly fixed for a publish that matches another route.

## Found by

An independent model tester of MQTT.

## Symptom

A node was cut off during `route add`. It acknowledged readings on the new topic, and dropped them as `unrouted`.

## Cause

The decision came from the node's own copy of the catalog.

## Fix

A publish that calls nothing waits for a quorum read of the catalog that began after its arrival, and resolves again
if its routes have changed. It does not block later publishes, because devices send unrouted topics all the time. A
will does the same. A cache of confirmed misses would have reopened the window for its lifetime.

A publish that has calls also gains a route that its node learns before the acknowledgement. If those calls stalled,
it waits up to 2 s for the read. Otherwise it relies on the node's copy: a read for each publish would make every
cell depend on the catalog. So in the moments between a heal and the arrival of the catalog, a publish can still
follow the previous routes of its topic.

## Cost

An unrouted publish takes one catalog read, which a node starts at most every 2 ms per member. While the catalog has
no majority, such publishes fill the client's window.

## Test

Open: a node that is cut off still calls the previous cell of a replaced route, which
`test_known_issue_follows_a_route_that_was_replaced_during_a_partition` shows. Fixed:
`test_runs_publishes_on_routes_that_their_node_has_missed` in `tests/regressions/test_mqtt_publish_faults.py`.
