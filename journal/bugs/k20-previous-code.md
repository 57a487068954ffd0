# A node that missed a deployment ran the previous code

## Status

Partly fixed. Nodes that are cut off together, and hold a majority of a cell, still run its previous code until they hear of the deployment.

## Found by

The documents of 0.4.0, which described it.

## Symptom

A call through a node that was paused or cut off during a deployment could commit with the previous code, after the deployment's answer.

## Cause

The node ran handlers at once, and learned of the deployment only from later gossip. Even then it ran the previous code during the fetch.

## Fix

A node runs a handler only within 1.2 s of a ping that a peer has acknowledged. That is shorter than a deployment waits for a silent member,
and the acknowledgement carries the peer's catalog version. For 10 s after that version rises, runs wait for its code. The wait is limited
because after `recover` no node may have that version.

A protocol message to a member that counts as down carries the catalog version too. After a heal, a cell's answer therefore cannot
precede that version, as it could when gossip was at its rate limit. Five nodes never reached that limit, so no test fails without it.

The rest cannot be fixed without a loss of availability. The smaller side of a partition cannot learn of a deployment. Its cells would have
to stop in every partition, or a deployment would have to fail whenever three boards are down.

## Cost

The first run after a pause or an isolation waits for one round trip, and for the catalog if that has changed.

## Test

`test_node_that_missed_a_deployment_does_not_run_the_previous_code` and
`test_known_issue_partition_with_the_majority_of_a_cell_runs_the_previous_code` in `tests/regressions/test_missed_deployment.py`.
