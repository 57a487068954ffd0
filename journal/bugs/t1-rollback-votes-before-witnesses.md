# T1: a rolled-back disk voted before its witnesses answered

## Status

Partly fixed, up to a limit that no protocol avoids. If every node with evidence is silent through the wait, and has relayed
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

Ordinary faults still reached the 2.4 s. Two boards are down, the site loses power, one card drops its last syncs,
and that board and the two others return first. A peer that was down lacks both the write and the evidence, so its answer
proves nothing. A node now stores the members that are down with its evidence. If there were any, it waits up to 30 s for
a witness that was alive at its stop, or for a peer with a later observation of such a witness.

An independent model tester showed that this delayed a failover by 25 s, if the node itself had been cut off before its stop.
The long wait therefore ends when most witnesses answer, and does not apply to a node that reached too few others for a quorum.

Those two exceptions lost a write again: five of nine nodes were down, returned first, and counted as most witnesses. So did
a power loss right after the write, because witnesses without stored evidence ended the wait. The long wait is now per cell, and has
neither exception. A restarted replica abstains if the cell's members that were down form a majority with it, until another
member returns. Only a cell that had already lost its majority can wait, and `/readyz` does not.

Both versions of the 30 s wait broke the simulator's limit of 15 s for a cell whose only faulty nodes are a minority
(seed 164428081197828). The timeout was therefore cut to 10 s once every witness outside the cell had answered. In a swarm of five nodes,
that lost writes which the 30 s had saved. No promise needs it: the 5 s apply to a cell that keeps its majority, and a waiting cell had lost it.

That timeout is now the grace period, between 10 and 30 s, so it is 30 s by default. The grace period already says when a silent node counts as gone.
A fixed 30 s broke the 15 s limit in 8 of 4,000 seeds (the first is 1060), and no other check. The random schedules have grace periods of
at most 8 s, so only the scenarios test the default.

A wait without a timeout would close the first case below, but a cell that lost three of five replicas is promised to answer once one returns.
Each rollback has a twin in which the two holders are destroyed and the disk is intact, so that promise always applies.
It sets no time. The whole grace period was rejected, because it would delay a pump's `stop` by ten minutes although no disk had failed.

Requiring a fourth replica in every majority with a restarted one would need no stored list, and would close the second case below.
It was rejected, because three replicas that return from a blackout could then not answer within 5 s.

Two cases remain. Each has a twin with an intact disk, in which the three nodes have the same disks and get the same messages:

- All evidence is unreachable for the whole wait. In the twin the other boards never return, and the cell must answer.
- The disk returns to a state from before its node missed the lagging replicas (about 3 s after their failure), and they
  have no later observation of it. The twin is a blackout after which three replicas return, and must answer within 5 s.

A node that learns of its rollback after the check logs an error, which says that writes may be lost.

## Cost

A node that restarts while one of those members is down, and not yet evicted, votes up to 2.4 s later, and `/readyz` waits
too. Each node sends one request and one reply of up to 1 KB a second. If a cell's only current replica restarts, and
the other two current ones stay down, the cell returns after 30 s instead of 3 s.

## Test

`rolled_back_replica_waits_for_late_witnesses`, `relayed_evidence_reveals_a_rollback_while_the_witnesses_are_paused`
and `cell_returns_with_three_of_seven_nodes` in `tools/simulator/tests/simulation/disks.rs`. That file also has
`rolled_back_replica_waits_for_a_witness_of_its_previous_boot`, `rolled_back_replica_waits_for_a_holder_although_most_witnesses_answer`,
`rolled_back_replica_waits_30_seconds_if_only_the_other_holders_are_silent`,
`write_survives_a_rollback_without_evidence_if_a_holder_returns_in_time` and the two `known_issue_rollback_is_missed` tests.
