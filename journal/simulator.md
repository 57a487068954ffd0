# The deterministic simulator

## Problem

The protocol had only scripted tests, and the runtime, transport, gossip and store had never run
together under overlapping faults. Real processes give a few schedules a minute and cannot replay one.

## Design

**Drive the whole runtime, encryption included.** Driving only the protocol would be cheaper and could
delay messages by kind, but would miss the rollback witness, lost first packets, transfers and recovery.
X25519 is the main price: about 30% of the samples in a profile of the dev build. The schedules that
need a choice per message are scripted against the protocol alone, in `directed.rs`.

**Search for a mutation's seed instead of listing it.** Any change of a message or timeout changes what
every seed does. The test tries the first seeds until one fails with the expected kind of violation.

**What the first schedules missed.** With 40 seeds per mutation, the first version caught 19 of 32. It
missed even `accept_ignores_promise` and `read_without_quorum`. The likely cause: a partition healed all
at once, so a stale host heard of its successor before its own messages arrived. Links now heal one by
one, faults prefer hosts, some workloads are mostly reads, and clocks may run 15 times too fast. The gain
of each change was not measured; those two mutations have a directed schedule and a scenario.

**Keep a minority faulty.** A liveness phase that ends every fault cannot see a cell that waits for a node
it does not need. The availability phase, added later, found bug 4.

## Bugs found

No seed has shown a fault in the register or in reconfiguration itself.

| # | Symptom | Frequency | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | `already_applied` for a write without effect; lost timer firings; sends blocked forever | About 27 of 200 seeds | A node's failure to run a handler was stored as the message's outcome | Repeat the run and store nothing |
| 2 | A read of a missing cell got `unavailable` in a healthy swarm | 1 of 800 | The same failure at the ingress | The same |
| 3 | Two attempts of one message were both reported as the first | 4 of 800 | A copy that a deposed host had proposed was matched to its effect by version alone, and another attempt had taken that version | Every deduplication hit is a duplicate |
| 4 | A cell with a live majority was unavailable for over 5 s | 1 of 8,000 | Draining replicas left hosting to any live member, even one with a failed disk | They campaign; the pre-vote already protects a working host |
| 5 | An idle cell had one voter fewer than its host reported, and that replica ran pre-votes forever | 5 of 8,000 | A failed candidate kept a promise above the host's ballot | A declined candidate reports its promise to the host |
| 6 | A host counted itself as lagging until its next write | 1 of 8,000 | Its own vote was dropped while its disk was briefly unhealthy, and nothing resends that vote | A dropped message makes the host resign |
| 7 | A request stayed in a node's admission count forever | 1 of 8,000 | A replica became a tombstone in the batch that had queued the request | Redirect the queue first |
| 8 | A directory cell never checked that a new cell had activated | 2 of 100,000 | Probably its due time: the swarm clock had jumped ahead and then resumed from an earlier value after a site power loss | Store the time with the due time, as timers do |
| 9 | A delay of 1 or 2 s was still pending 90 s after a site outage | 5 seeds at cc50791, such as 97182394669708 | Its timeline resumed from a reading stored 107 to 121 s before the delay began, and the delay made no progress until the timeline caught up | Such a delay also counts from an instant after the restart |

The overload scenario also showed goodput collapsing to 49 to 174 messages/s on 1 Mbit/s links. The
congestion window of `overload.md`, developed from real links at the same time, brought it above 400.

After these fixes, seeds 100000 to 103999 passed: 290,696 acknowledged writes and 28,426 reconfigurations,
at 135 ms of CPU per seed with `--profile simulation` on an 8-core VM shared with other builds. Each fuzz
target ran for 30 s (0.1 to 1 million inputs) and found nothing.

In bug 9, clock faults widened a gap that otherwise reaches the 60 s between two writes of the clock file.
Moving the delay's start to the restart would be simpler, but an outage that is measured later would then not
count, so a delay stores both instants. With an encoding that kept all other timers' sizes, all five seeds passed.
The fix changes their schedules, so the cause was confirmed in each without it. Two scripted tests cover the fix.

## False alarms

- Replicas with equal headers seemed to store different values. The check had read a store whose last
  records were still queued. It now waits for idle logs.
- A node in a crash loop did not get its cells back within 90 s. That delay is intended, and grows to 320 s.
  The check now accepts a preferred member that is still starting, and most seeds advance all clocks past that.
  Every run [then waits](code-review.md#two-relaxed-checks) until that member hosts the cell again.

## Large runs

At 9bc1af9, 2 of 100,000 fresh seeds failed, both with bug 8. At 5336afd, another 100,000 all passed.
Each run used eight 8-core VMs.

| Commit | Fresh seeds | Failed | Cause |
| --- | --- | --- | --- |
| c7d3994 | 100,000 | 0 | |
| 9de251b | 100,000 | 6 | Five: an idle node never took its cells back ([host-balancing.md](host-balancing.md)). One: a stray pong delayed a failover ([heavy-node.md](heavy-node.md)). |
| 6aaf0d3 | 150,000 | 1 | A request stayed unsent at its ingress for 4.4 s, behind one slow request of a cell with 140 KB messages |
| 039a51e | 100,000 | 1 | A false alarm |
| 74c2b54 | 100,000 | 0 | |

None of these was a wrong answer. The failure at 6aaf0d3 was first blamed on the full link, but the trace showed that the
request had not left. A flow of at most six requests now releases each after 1.5 s. That changes the seed's schedule, so a
scripted test covers it.

The false alarm destroyed two of a cell's three replicas. The first node held nothing, so its phase converged within its grace
period, and a cell of the next phase was placed on it. A phase now also waits until destroyed nodes have left the placement.
A second author traced the same cause, and confirmed that this adds an assertion and relaxes none.

## The seeds of 0.3.0

| Commit | Seeds | Failures |
| --- | --- | --- |
| cc50791 | 100,000 | Five stalled delays, two readings of time that went back, one slow failover |
| 65a6970 | 100,000 | One starved transfer; one reading that went back, which was a fault of the simulated engine |
| 65a6970 | 100,000 | One cell that did not answer within 5 s (seed 178740262485115); not traced |
| 9e25955 | 100,000 | One reading of time that went back by 44 ms (seed 99424760199462); not traced |

The last failure is probably the known gap: a read-only method stores no floor, so a change of host can undo its reading.
Fault 25 passed once on real processes with 100,000 senders, in 366 s. Its first run failed because a deployment waited
for its whole timeout on the node that had lost power; the client now probes that node and moves on.
