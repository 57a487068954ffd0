# A node that had missed a route deleted a session's queued commands

## Status

Fixed. The dropped publishes of the same node have their own entry.

## Found by

An independent model tester of MQTT.

## Symptom

Sessions resumed on a node that had been cut off during `route add`. They never got their queued doses, and nothing was reported.

## Cause

The node deleted every stored position that its own routes did not need. A feed that the missing route shared with a known one also moved past the commands.

## Fix

A resumed session with a routed filter starts a quorum read of the catalog, and deletes no position before that succeeds. The record
holds the revision of the routes that its positions take into account. A node with an older one moves no position.

A connected session can still read past the start of a route that its node has missed. Each position therefore holds the time of the
session's last read, and a route that was added before that time gives a gap. Reading those commands again was rejected by reasoning:
they could follow later events of their cell.

## Cost

A resumption with a routed filter waits up to 1 s for the catalog, or 3 s if the node is known to be stale. The gap can be reported although no command was lost.

## Test

`test_a_node_that_missed_a_route_loses_no_command_unreported` in `tests/regressions/test_delivery_faults.py`.
