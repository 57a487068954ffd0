# T1: a rolled-back disk voted before its witnesses answered

## Status

Fixed, up to a limit that no protocol avoids. If every node with evidence is silent through the wait, and has relayed
none, the rolled-back node cannot be told from an intact one whose peers are gone for good.

## Found by

An independent model tester of storage.

## Symptom

Two lagging replicas and a rolled-back one formed a majority while the two nodes that knew of the rollback were
paused for 0.7 s. Five acknowledged writes were lost for good.

## Cause

The check ran per handshake, so the node voted with any peer that had no evidence.

## Fix

After a start under an existing replica ID, a node asks the 32 members nearest to its ID for their observations.
It neither votes nor hosts until all have answered, or have missed 12 requests in 2.4 s. That time runs only while
it has a live peer. Each node also fetches the observations of one of those members every second, and at its start
from all, so the evidence outlives a witness's pause. A boot is not observed before it has passed the check, because
its observation could replace the evidence against it.

A first version waited 10 s if under half of the witnesses had answered. It broke the 5 s limit of
`fault_32_nodes_return_one_by_one_and_a_strip_fails`, with up to 10.04 s. A fixed 2.4 s still took 9.08 s, because
requests kept retrying at replicas that answered but did not vote. Such a replica now counts as unreachable. A node also
waits only 1 s for a witness that a running peer reports down, and 0.4 s for one that this peer has never seen or has
evicted. That test's worst time is then about 3 s.

## Cost

A node that restarts while one of those members is down, and not yet evicted, votes up to 2.4 s later, and `/readyz` waits
too. Each node sends one request and one reply of up to 1 KB a second.

## Test

`rolled_back_replica_waits_for_late_witnesses`, `relayed_evidence_reveals_a_rollback_while_the_witnesses_are_paused`
and `cell_returns_with_three_of_seven_nodes` in `tools/simulator/tests/simulation/disks.rs`.
