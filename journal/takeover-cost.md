# The cost of a takeover

## Problem

On 96 boards at the company's density, the worst failover took 6.6 s against a target of 2. Twelve successors shed load for over 5 s, which broke the windows after the exempt period.

## Questions for several machines

Written before the runs.

1. With 42 boards on VMs that run nothing else, what delays a successor, and what does each change gain?
2. Do 96 boards then hold target A, three times?
3. Do 1,000 boards?

## The limit

A lost board has 2,000 cells and six neighbors. Each neighbor takes over 333 cells, and votes for 1,000 others. The testbed requests every cell at once.
Each cell's subscriber also reads it after a change of host, so even a real failure loads every value.

| Per successor, measured with c4a88e2 on 14 boards | Amount | Least time |
| --- | --- | --- |
| Detection of the failure | | 0.25 s |
| Card: 5.3 MB of bases, and 1 to 5 MB of chunks | 220 to 480 reads, 8 to 15 MB | 0.5 to 0.9 s |
| Load thread: 32 ms in the kernel, and 45 to decode, apply deltas and verify | 77 ms | |
| Main thread | 87 ms | |
| Both, from a spare quota of 75 ms/s (a board at 62%) or 100 ms/s (50%) | 164 ms | 2.2 or 1.6 s |

So the CPU is the limit, at about 2 s. Timers around each kind of work, on a saturated successor, attributed 28 ms of the main thread to elections, 13 to the first runs and reads,
7 to visits and the sweep of woken replicas, and 5 to evicting pages. No other kind had over 10 ms, and the transport was not visible.

## What a successor did

A log line every 200 ms, with the window, the queue delay and the messages by kind, showed three wastes. The boards had 0.17 of a core.

1. **Pre-votes.** It received 2,600 in 200 ms, for 130 cells of its own. A candidate repeated its pre-vote every 30 ms, only to make the others ping the host.
2. **Its loads counted as congestion.** They waited up to 740 ms for one of 32 slots. The window of its own devices fell to 22, although they cause none of those loads.
   Their backlog of 450 publishes ended 1.2 s after the takeover had.
3. **Loads in the order of the requests** touch all partitions in turn. In one run, successors read 17 to 27 MB. Their chunks probably exceeded the cache of 4 MiB, which a shortage of memory halves.

## Options

| Option | Verdict |
| --- | --- |
| More neighbors | A successor needs the replica. Twelve would halve the work, and split every batch in two for good ([neighbors.md](neighbors.md)). Not built. |
| Prepares and promises as one message and record per peer | They already share packets and commits. Receiving them takes 4 ms of the 164. Not built. |
| Prepare while the own promise is being synced | It is safe, because no accept precedes that sync. It saves one sync of a failover that waits for the CPU. Not built. |
| Answer a version without loading the value | It would shorten only the testbed's probe, and no message. Not built. |
| Load only the pages of the first run | It needs page hashes in each base, and deltas by page. It could save about half of the load thread (a guess). Not built. |
| **One failure report per member and host** | Removes the repeated pre-votes. Three cells still have their own, see below. |
| **256 loads of takeovers at a time, which are no congestion, served in their order on the disk** | Removes 2 and part of 3. A load starts with the prepare phase. Under memory pressure, the usual limit applies. |
| Load on the first suspicion, and all values of the host after 24 such loads | Built and removed: "Confirm a host's failure once for all its cells, and preload their values". |

### The preload

It was meant to use the 200 ms of detection, and to read each chunk once. On 42 boards and three VMs, one run each with builds without LTO:

| Build | Steal, % | Failover: median; worst, s | Load thread of a successor, ms |
| --- | --- | --- | --- |
| Before | 6; 2 | 1.7; 2.4 and 1.5; 2.9 | 40 to 120 |
| Preload | 4 | 1.7; 3.1 | 69 to 159 |
| Preload | 25 | 2.2; 7.0 | Up to 490, on 22 boards instead of 6 |
| Loads on suspicion, no preload | 20 | 2.0; 3.9 | 89 to 139 |
| Neither, and no failure reports | 17 | 2.0; 2.7 | 70 to 90 |

A saturated successor is itself suspected for moments. Its neighbors then loaded its values, and became saturated too. The next replica in rank also loaded cells, from partitions with up to 160 chunks:
one such load occupied the load thread for 0.6 to 1.1 s. So nothing expensive now follows from a mere suspicion.

### A successor that has missed the failover

The first version skipped a pre-vote on the reports alone. A first successor that was down with the host, and returns alone, gets those reports too. It then deposed the new host in every cell, with a stale value.
No simulation showed that, because it only costs time; I found it by reading. A node must now also win the pre-vote of one of that host's cells, and lose none to another host.

## Results

Ninety-six boards on seven VMs, on disks aged for 3,600 s. Each run restarted them, lasted 200 s, and lost a strip of two at 100 s. The runs are in their order.
Both builds are profile-guided. *Before* is 982204f7, which already has the smaller executable and lets PUBACKs pass after 150 ms. *After* adds this page's changes
and [the cost of a move](host-balancing.md#the-cost-of-a-move). It lacks the pre-vote of three cells, and that file's later changes.

| Build | Steal, % | Late before; after the fault, % | Worst window, % | Failover: median; worst, s | Hand-overs in the last 100 s | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| After | 4 | 0.12; 0.11 | 0.15 | 1.4; 2.5 | 39 | 51 |
| Before | 2 | 0.11; 0.20 | 0.30 | 1.8; 4.4 | 580 | 52 |
| After | 4 | 0.12; 0.18 | 0.27 | 1.7; 4.1 | 110 | 53 |
| Before | 8 | 0.20; 0.16 | 0.32 | 2.1; 4.2 | 448 | 54 |
| After | 11 | 0.22; 0.17 | 0.44 | 2.1; 4.4 | 168 | 53 |
| Before | 15 | 0.21; 0.67 | **1.28** | 2.3; 9.8 | Not counted | 55 |

All three runs with the changes hold the load, and have a third of the hand-overs or fewer. **Their gain in failover is within the noise of the VMs,** and the parts were not measured one by one.
Most of the way from 6.6 s came from the other changes and from the profile. Only the first run began without two boards that had to catch up.

## What stands in the way of 2 s

The CPU of the slowest successor. Nine cells in ten answered within 1.9 to 3.1 s. The VMs' median boards used from 41 to 66% of their quota, and 164 ms take 1.4 to 2.4 s of the rest.
The last tenth probably belongs to the successors on the slowest VM; it was not traced. A target of 2 s needs about half of the work, so the next step is to load only the pages of the first run.
