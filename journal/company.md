# Holding the company

The latest run of target A is [at the end](#1000-boards-again).

## Questions for several machines

Written before the runs. Ninety-six boards need 19 cores for their quotas alone.

1. What fills the heap of a successor after a strip loss, and what is the smallest site that collapses?
2. Do 96 boards hold target A for 20 minutes once that is fixed?
3. Are memory, disk space and latency flat while boards reboot?

All runs are `target-a.toml` on 8-core VMs with 12 to 15 boards each, one run per row. Builds are optimized without LTO or PGO, except b65e81f.
The VMs differ: the testbed's fixed task took 4 to 15 ms, and other tenants took up to 30% of their time. So rows compare only roughly.

## The collapse

Thirty boards on two VMs with a strip of two reproduce [the collapse](bugs/company-collapses-after-strip-loss.md) within 30 s
(`--set scale_factor=0.03 --set strip_size=67 --set disk_age_seconds=900`). The loss of one board does not. A sampling heap profiler ran in every node. MiB:

| Holder | Before the fault | Five successors at their peak |
| --- | --- | --- |
| Resident heap; in use | 25; 20 | 34 to 36; 29 to 34 |
| Cached values | 6 to 8 | 5 to 8 |
| Hosts and awake replicas | 2.5 | 3 to 4.5 |
| Chunk cache | 0 | 2 to 3.3 |
| Memtables | 2.7 | 1 to 3 |
| A fold | 0 | 0 to 2.3 |
| Waiting publishes | 0.2 | 2.5 to 6 |

No single holder was out of bounds. There were four causes:

1. **Every step against a shortage came too late.** Beside 22 to 24 MiB of executable, a board is killed at about 37 MiB of heap. Exhaustion began at 38,
   and the pressure that limits clients at 42. Only the value cache yielded earlier, which is the one thing that makes a node slower.
   All steps now follow from the measured headroom, clients first.
2. **Most nodes did not know their limit.** The testbed lifts it twentyfold for the setup, and a node reads it once, at its start. The nodes that started late
   believed in 1,280 MiB. I found that only when ten of fifteen died without a line in their logs. The testbed now passes `--memory-mib`.
3. **An election cost hosts their values.** It wakes thousands of followers, and above 4,096 awake replicas every idle host was packed. The neighbors of a failed board
   then loaded their own 2,000 cells again. Only the number of cached values now counts.
4. **A takeover requested urgent folds** of the partitions that it was about to finish with. They now need two loads per cell, and other jobs pause while loads wait.

With 1, 3 and 4, the 30 boards held every window, at a peak of 53.7 MiB. They were not measured one by one.
That build also unmapped the executable's pages every 30 s, so that its resident size would show only the pages in use. It gained 2.5 MiB, because the kernel maps
64 KiB around each fault. It mainly helped the measurement, since a kernel can evict those pages anyway, and was removed before any later run.

On 96 boards the strip loss was survived once, and a burst of steal time two minutes later caused the collapse: six boards declared themselves degraded, and each gave away 2,000 cells.
A node under memory pressure now relieves no degraded host.

### Why 86 idle boards did not recover

The killed nodes were each other's neighbors, so their loss took many majorities. The same ten boards were switched off in a site of 96 with a tenth of the load and no
shortage of anything: 1,863 of 19,200 cells had no majority, and 93% of the messages were late or refused after 140 s, with the same slow decay.
A device publishes to 67 cells, so nearly every device has such a cell. Each publish to it keeps one of the device's 64 slots, until none is left.
Repair needs a majority, and the testbed restarts no killed node, so nothing could end that.

### The flood

The kills in `node_stays_within_its_memory_limit_during_combined_floods` followed the end of an exhaustion: all ceilings returned at once, and the heap grew from 32 to 46 MiB in 250 ms.
Pressure now outlasts exhaustion, and also limits uncommitted deltas. Nine runs, three at a time, peaked at 44 to 49 MiB of anonymous and kernel memory; the earlier ones had 44 to 56 without the kernel's.
Nine runs cannot exclude one kill in 40. The executable is not charged to that test's cgroup.

## A reboot

The first run with a reboot of 30 s collapsed too, 200 s after the board had returned.

- **The catch-up took ten minutes,** at 17 replicas a second and 90% of the quota. Each signature loaded a whole value, in random order over 130 partitions with up to 2.5 MB of chunks each.
- **Hosts kept every delta** for a follower that waited for its snapshot, up to 128 KiB for each of 1,300 cells. That added 10 MiB in 150 s.

| Option | Verdict |
| --- | --- |
| Send whole values | 160 MB, which is over two minutes of the whole link (computed). Not built. |
| Catch up by partition | The hosts, which pace it, do not know the follower's partitions. Not built. |
| **Hosts keep up to 2 KiB of deltas per cell, as one** | No load on either side. It covers about 40 messages per cell, and is dropped under memory pressure. |
| **The signature comes from the base alone** | One read. The patch also carries what changed between the base and the follower's value. |

With both, a board that was off for 180 s was current after 20 s, with 4,000 loads in the site. The worst window had 0.76% late, and the peak was 53.7 MiB.

At first the kept deltas were sent at once, outside the background budget. That failed two simulations of an uplink's outage. With the budget, the one with a shallow queue had 40 to 121 late
attempts over five seeds, against 20 to 140 before and a limit of 69. The budget overshoots a queue that shows loss instead of delay. Slower growth (1.12 and 1.03 per tick) gave 12 to 41; either factor alone left one seed above 100.

## Smaller changes

- **Hosts with timers** over 30 s away are packed with their queue of due times, in 260 bytes. Their followers still check them every 30 s, which wakes both. No board was run with 100,000 of them.
- **Emptied cells.** A partition with chunks is folded once later bases exceed 40% of all bases. The threshold grows with the store, so a bulk creation rewrites each active partition a few times and not once per 24 MiB.
  A marker in the delta for a shrunken value would be exact, but changes the wire format.

## Target A afterwards

**It is not held on 48 or 96 boards.** No node was killed in any run below, and no answer was wrong; the runs marked * were stopped before their final check of the counters.
*Catch-up* has everything above. *Faster* adds the 17% cheaper message of the same day, the background budget for kept deltas, and bases that are read ahead. *Gradual* is described below.

| Build | Boards; lost | Age; duration, s | Late, %: before; after | Windows held | Worst failover, s | Peak MiB | GB/day |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b65e81f, with the profiler* | 96; 2 | 900; 240 | 0.67; 22 | 123 of 211 | 7.5 | Nodes killed | |
| Causes 1, 3 and 4 | 96; 2 | 2,400; 240 | 0.20; 0.57 | 182 of 211 | 7.0 | 55.5 | 38 |
| Catch-up | 96; 2 | 3,600; 1,200 | 5.3; 2.7 | 44 of 1,171 | 13.1 | 59.9 | 38 |
| Faster* | 96; 2 | 3,600; 1,200 | 0.46; **43** | 623 of 1,171 | 9.4 | 60.2 | 38 before the fault |
| Faster*, one VM with slow cores and one with 30% steal | 96; 0 | 3,600; 480 | 8, rising to **55** | None | | | |
| Faster | 48; 2 | 1,500; 1,200 | 0.99; 1.45 | 540 of 1,171 | 4.7 | 60.2 | 36 |
| Gradual, on the VMs and disks of the third row | 96; 2 | 4,800; 540 | 0.45; 4.3 | 393 of 511 | 14.4 | 57.8 | 38 |

### The second collapse

The two bold rows are a state that sustains itself without any kill. In it, about ten boards spent 13 to 30% of their quota on loads. In the fourth row, 14,700 cells moved by invitation in the ten minutes
after the fault, and 2,200 away from two boards that had declared themselves degraded.

- **A marginal exhaustion emptied the cache.** Boards were over by 8 to 140 KB, dropped to an eighth of their cache, and stayed exhausted through the reloads. *Gradual* halves the store's buffers first,
  and then shrinks the cache in proportion to the excess. Its one run on 96 boards had 3 to 4% late in the 90 s after the fault, which is too short to show that the state cannot return.
  With four of 24 boards lost, the VMs decided: *Faster* had 0.7 and 24% late, and *Gradual* 3 and 52%, each with its worse result on the slower pair.
- **Cells circulate, which is open.** A board that is congested or slower than its peers hands over up to 128 cells per pass. At this density their rate is one message in that pass, and 0.2 a second in truth.
  Each move is a whole load from a partition with up to 160 chunks. The receiver then looks slow, and hands cells over in turn; idle cells also return by themselves.
  The next things to try: move only cells with several messages per pass when a node has packed replicas; exclude loads from a board's slowness; let a board that is loading decline invitations.
- The default cache of 8 MiB is full with 2,000 hosted cells, so each further cell displaces another. That was seen in the metric, and its share of the loads was not measured.

### Where the time goes

From the last row. Requests were not traced; the median took 84 ms. The table before these changes is in [the bug's file](bugs/company-collapses-after-strip-loss.md).

Limits at the measured cost per message, for 20732878 answers in 540 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 56 | 302 | 68590 |
| Sending, % of the link | 27 | 148 | 140239 |
| Receiving, % of the link | 29 | 159 | 130383 |
| Card busy, % of the time | 14 | 77 | 270120 |

Per board, 0 to 60 s; 480 to 540 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 54; 59 | 66; 73 | 83; 91 | 2 (2); 58 (2) |
| Of that, the script | 5; 6 | 7; 7 | 9; 8 | 2 (2); 88 (4) |
| Of that, main | 41; 45 | 51; 54 | 54; 61 | 2 (2); 9 (2) |
| Of that, storage-commit | 4; 4 | 5; 5 | 5; 5 | 68 (5); 58 (2) |
| Of that, storage-load | 0; 0 | 0; 3 | 0; 9 | 95 (4); 58 (2) |
| Of that, maintenance | 3; 3 | 4; 5 | 13; 8 | 2 (2); 58 (2) |
| Of that, storage-pages | 0; 0 | 0; 0 | 2; 1 | 2 (2); 88 (4) |
| Of that, blocking tasks | 1; 1 | 1; 2 | 1; 4 | 48 (6); 29 (1) |
| Sending, % of the link | 27; 28 | 28; 30 | 28; 34 | 48 (6); 67 (4) |
| Receiving, % of the link | 29; 30 | 30; 33 | 30; 36 | 48 (6); 88 (4) |
| Card busy, % of the time | 13; 15 | 15; 20 | 42; 29 | 3 (3); 50 (1) |
| Periods of 10 ms that exhausted the quota, % | 4; 9 | 12; 28 | 39; 69 | 2 (2); 58 (2) |
| Waiting for reads, % of the time | 1; 2 | 2; 12 | 20; 28 | 2 (2); 58 (2) |
| Syncing, % of the time, summed over threads | 59; 59 | 61; 61 | 85; 62 | 3 (3); 17 (3) |

Boards compute for half of the time, and wait for messages otherwise. The last ones are on the VM with the slowest cores, where they give away and take back cells.

### Failover: CPU

In a profile of ten successors with about 500 cells each, a takeover added 180 ms on the main thread and 116 ms of loads, against 90 ms of spare quota per second.
An index of the cached chunks removed 15 ms. The kernel's 40 ms for the reads are why bases are now read ahead, whose gain was not measured alone. 192 unrequested elections run at a time instead of 48.
The main thread's part is flat: no module has over 10 ms. Grouped prepares were therefore not built.
On a quiet VM with boards at 44% of their quota, the worst failovers were 2.0, 2.1 and 3.3 s. On boards at 60 to 80% they take 4.5 to 14 s.

### Reboots

`company-reboots.toml`, shortened, on disks aged for 900 s. Two hours were not run.

| Build | Duration; reboots | VM | Windows held | Peak MiB | GB/day |
| --- | --- | --- | --- | --- | --- |
| Faster | 1,350 s; 3 | Quiet; boards at 44% | **All 1,321**; the worst had 0.66% late | 53.8 | 34 |
| Catch-up | 2,640 s; 6 | Boards at 54 to 84% | 1,740 of 2,611 | 56.7 | 37 |

In the longer run, the highest resident memory rose from 50 to 54 MiB in ten minutes and then stayed at 53 to 57. A board's files grew from 330 to 500 MB in 30 minutes, and stayed there.
From power-on to the first synced record of a board with 10,000 replicas took 0.6 to 1.1 s in five reboots, by the time of its log file. The card does not charge for reading the executable.

### Wear

The 14 GB a day of the usual load came from runs of 60 s, in which the log files are still being preallocated. On 24 boards it fell to 10.3 after 90 s. The target is 8.
Target A writes 34 to 38 against 35. In both, up to 7 GB are the padding that the default budget allows, so `--wear-budget-gb-per-day 4` would meet both (computed, not run).
The usual load on 300 boards is already 0.9% late, so the default stays. Target C was not run again.

### What 1,000 boards will meet

The circulation of cells, first: it needs only one slow group of neighbors, and 64 VMs always have one. Then a failover of 3 s or more, of which the part beyond 5 s counts as late.
Memory per board should be about the same, apart from the member table and sessions, but a board already has only 2 to 4 MiB before its pressure begins.

## With the smaller executable and cheaper takeovers

**Ninety-six boards held target A in three runs of 200 s,** with a worst failover of 2.5 to 4.4 s: see [takeover-cost.md](takeover-cost.md#results). Twenty minutes were not run on them.
They made 0.01 to 0.02 reads per message, and wrote 35.4 to 37.6 GB a day against a target of 35. The first run, whose median request took 62 ms:

Limits at the measured cost per message, for 7677638 answers in 200 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 51 | 101 | 75814 |
| Sending, % of the link | 29 | 58 | 133351 |
| Receiving, % of the link | 31 | 61 | 124986 |
| Card busy, % of the time | 14 | 28 | 270099 |

Per board, 0 to 60 s; 140 to 200 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 45; 50 | 62; 72 | 64; 80 | 28 (0); 23 (2) |
| Of that, the script | 5; 5 | 7; 8 | 7; 9 | 30 (2); 65 (2) |
| Of that, main | 34; 38 | 46; 55 | 47; 59 | 23 (2); 23 (2) |
| Of that, commits | 3; 3 | 5; 5 | 5; 5 | 84 (0); 93 (2) |
| Of that, maintenance | 3; 3 | 5; 4 | 6; 7 | 72 (2); 23 (2) |
| Of that, blocking tasks | 0; 0 | 1; 0 | 1; 0 | 28 (0); 70 (0) |
| Sending, % of the link | 29; 29 | 30; 30 | 30; 31 | 75 (5); 23 (2) |
| Receiving, % of the link | 31; 31 | 32; 32 | 32; 33 | 75 (5); 23 (2) |
| Card busy, % of the time | 15; 14 | 16; 15 | 18; 17 | 72 (2); 23 (2) |
| Periods of 10 ms that exhausted the quota, % | 2; 2 | 8; 10 | 12; 21 | 28 (0); 23 (2) |
| Waiting for reads, % of the time | 2; 2 | 3; 3 | 4; 4 | 29 (1); 23 (2) |
| Syncing, % of the time, summed over threads | 60; 58 | 62; 59 | 64; 61 | 53 (4); 23 (2) |

Boards compute for half of the time, and otherwise wait for messages. The last ones are on the VM whose fixed task took 12.5 ms, against 4.2 to 8.0 on the others.

### 1,000 boards

**They did not hold it.** There were two attempts, with that build, on the same 64 VMs of 8 cores. Both were stopped before the testbed wrote its results, so there is no time table and no check of the counters.
The figures come from its progress lines and from the nodes' logs. The strip loss was never reached.

**1. The aging collapsed.** It keeps 256 writes per board in flight, with twenty times a board's limits. The one VM that I watched sent 30,000 a second for 40 s, and then about 40 for the remaining 100 s.
Its cores were 93% busy, its boards declared packet loss, and hosts lost their cells as `HostFailed` and `NoMajority`. On seven VMs the same aging runs at 36,000 a second.
The tunnel between the VMs is the likely first limit, since it relays most packets once and one blocked peer stops a thread's seven streams. That was not measured. That the site did not recover is the swarm's fault too.

**2. On new disks, 400,000 messages/s ran for 100 s,** with 0.2 to 0.4% late. Then 570 nodes were killed for memory, most of them within 35 s.

| s | Event |
| --- | --- |
| 0 | Two boards of one VM declare `slow_link`, with delays of 81 and 100 ms. |
| 0.4 | Their neighbors have begun to take 4,000 cells over. The first reports memory pressure. |
| 2 to 3 | Six have exhausted their memory, at 37.6 MiB. Their elections take 1 to 4 s, they take each other's cells as `HostFailed`, and they lose them again. |
| 12 to 13 | Three are killed, with 38 to 40 MiB of heap and 20 to 22 MiB of mapped files. |
| 17 to 45 | Each kill loads six further neighbors and moves 30 devices. Up to 64 nodes are killed in a second. |

One board had 256 idle connections from the testbed's 64 machines, four each, which exceed what an exhausted node allows all connections. So it refused every device, with a message that wrongly names `--max-connections`. The survivors had 5,000 to 9,000 sockets in `TIME_WAIT` from that. On seven VMs that would be 28.
What they and the 1,000 peers take of the heap is not known. Most boards had used less than the 33.7 MiB of the first pressure, where 96 boards use about 27.

**The kills came only 0.9 MiB beyond exhaustion.** Exhaustion begins at 59 MiB of resident memory, and the kernel's log has 59.7 to 60.0 MiB for 80% of the 570.
So 4.1 MiB of each cgroup could not be reclaimed and were not the process's, where `KERNEL_MARGIN_BYTES` assumes 3 and leaves 2 for growth. What they were is not known.
The kill of one board was then enough load to kill a neighbor.

The trigger alone already breaks the load on 96 boards. Two of them got `delay_ms = [60, 80]` for 10 s, in one run of 60 s per build, at 13 and 15% steal time.
With and without [the cheaper takeovers](takeover-cost.md#results), the worst window had 7.6 and 7.3% late, and over 1% stayed late for the 20 s that the runs lasted after the delay.
Loads continued at 130 to 320 a second, also when few cells moved; what needed them was not traced. No node was killed, at peaks of 55 MiB. A lost strip costs less than that.

**Since then, a successor under memory pressure is bounded in three ways.** The loads of its takeovers share the usual limit of 32 and slow admission, its cache of chunks keeps the reduced size,
and it relays requests to a degraded host instead of deposing it (`successor_under_memory_pressure_*`). These follow from reading. **Nothing shows that they end the cascade, and no test reproduces it.**

**Four attempts on 30 boards killed no node.** Each was one run of 75 s on two VMs, with a `quick` build under a heap profiler, new disks and the two late links.

| Bounds | Ballast, MiB | Further connections | Top MiB | Late in the worst window, % |
| --- | --- | --- | --- | --- |
| Without | 1 | 0 | 56.0 | 1.6 |
| With | 1 | 0 | 55.0 | 2.4 |
| With | 3 | 228, with TLS | 59.6 | 4.2 |
| Without | 5 | 0 | Exhausted before the fault | 28 to 87 per 10 s, with no recovery |

In the last, the heap stayed at most 1.5 MiB beyond exhaustion, which would have been fatal among the 1,000. It had 32 to 34 MiB resident and only 14 to 21 allocated, and no holder grew by more than 0.5 MiB.
The third shows the price of the bounds: half as many cells left the degraded hosts, and over 70% of those hosts' messages stayed late.
It also clears the connections: with them, the kernel's objects took 2.0 MiB of a cgroup, and 1.7 without. A margin that follows that counter was therefore written and dropped.

[The next attempt](#the-cascades-causes) corrects the 4.1 MiB, and changes those bounds.

## Two hours with reboots

`company-reboots.toml` with a plain release build of c4a88e2, which precedes the smaller executable, the cost of a move and the cheaper takeovers. One run on one VM with 1% steal time,
on disks aged for 600 s. One of the 15 boards lost power for 30 s every 8 minutes.

**It was not flat, and collapsed after 90 minutes.** No node was killed, and all 38.8 million acknowledged writes were verified. Each row is the 30 s that begin 2 minutes before a reboot.

| From s | Late, % | CPU, % of the quota | Reads per message | Top MiB | Takeovers | Worst failover of the next reboot, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.09 | 52 | 0.01 | 54.3 | 0 | 2.3 |
| 960 | 0.11 | 54 | 0.01 | 53.8 | 0 | 3.5 |
| 1,920 | 0.11 | 42 | 0.04 | 54.1 | 0 | 1.7 |
| 2,880 | 0.38 | 51 | 0.02 | 56.6 | 0 | 4.4 |
| 3,840 | 0.30 | 58 | 0.02 | 57.3 | 0 | 19.5 |
| 4,800 | 1.61 | 71 | 0.07 | 59.4 | 211 | 6.3 |
| 5,280 | 2.34 | 68 | 0.11 | 58.1 | 389 | 15.2 |
| 5,760 | 22.8 | 94 | 0.27 | 60.4 | 5 | 50.2 |
| 6,720 | 91.6 | 99 | 1.79 | 60.5 | 783 | Over 60 |

The memory of the top board rises by about 3 MiB an hour, and the mean by 1.6, until the nodes are under pressure and reload their values. The later changes leave about 10 MiB more, which would only postpone that.

### What grows

**No leak was found. Devices accumulate on the boards that have not rebooted,** and each reboot moves more of them. In the run above, the boards' shares of the ingress were 0.28 to 1.59 times the mean.
At 3,900 s, the eight boards that had rebooted took 85 to 104 ms of CPU a second, and the other seven 133 to 181, of 250. Hosting stayed even. That this caused the collapse is an inference.

The profiles are single runs on 15 boards, with a `quick` build of 0082cf4d, which maps 24 MiB. The figures are mean MiB of the heaps of the boards that did not reboot.

| Run | Resident | Allocated |
| --- | --- | --- |
| No reboot, from 50 to 525 s | 23.6 to 24.4 | 14.6 to 14.7 |
| No reboot, on disks aged for 3,000 s, from 50 to 135 s | 26.4 to 26.2 | 16.4 to 16.2 |
| Two reboots, 40 s apart | 23.5 to 25.3 | 15.1 to 14.9 |
| Seven reboots, 32 s apart | 23.7 to 28.8 | 15.1 to 18.7 |
| The same, without the [bounds under pressure](#1000-boards) | 23.6 to 28.2 | 14.7 to 18.7 |

- **Reboots add resident memory before they add allocations.** The free part of the heap rose from 8.5 to about 10 MiB. The 3.6 MiB after seven reboots are mostly small: the cache of chunks has 0.8 to 1.4, and waiting publishes about 1.
  Neither site was quiet at that time.
- **The age of the disks adds about 2 MiB** in 3,000 s, partly the maps of pages. In the long run it also raised the cards' reads from 2 to 9 MB/s, and doubled the CPU of maintenance. Where that ends is not known.
- **The value cache is full before any fault,** at 8 MiB. After one reboot, the site reads 150 to 400 pages a second, and before it about none.
- **Deduplication does not grow.** A cell's entry belongs to the client ID, which a reconnection keeps.

**Seven reboots in four minutes break the load.** In the last 53 s, 31% of the messages were late with the bounds, and 7% without, at about 5 and 11% steal time. Both had recovered at the end.
With the bounds, the boards with most devices were the late ones, and 4,700 cells were taken over without a fault. One run each cannot show whether the bounds caused that, so **compare the two builds again before relying on them.**
An earlier run met 50% steal time from its third reboot on, and answered almost nothing after the ninth. All acknowledged writes were verified in these three, and no node was killed.

[Later runs](reboots.md) found the causes in the testbed's devices and in the value cache.

## The cascade's causes

Questions for several machines, written before the runs:

1. Does each change below help, on 30 boards, when three builds share the same six VMs at the same time?
2. Do 96 boards on disks aged for an hour hold two late links and a strip loss?
3. Do 1,000 boards on 64 VMs hold target A for 20 minutes, and what limits each figure?

### What the kernel could not reclaim

**Nothing unknown.** A kill on 30 boards, with its whole report, adds up to the limit: 36.0 MiB of heap and 24.1 of executable in the node, **1.7 in its script process,** 1.7 of kernel objects and 0.4 of shared memory.
No page was dirty or under write-back. The earlier 4.1 MiB compared the node alone with a threshold that includes its child. So the 570 were killed about 2.5 MiB beyond exhaustion, and not 0.9.

That board grew by those 2.5 MiB within a quarter of a second, and the thread that met the limit was the one that fills the memtable. No holder was out of bounds.

| Finding | Change | Gain by itself |
| --- | --- | --- |
| A memtable's buffer doubled up to 4 MiB, and a copy makes half of that resident at once. | It takes its whole capacity at 128 KiB. | Not measured. That it caused this kill is an inference. |
| The card delivers 2.2 MiB to the cache of chunks between two samples (computed). | Samples every 15 ms below 2 MiB of headroom | Not measured |
| **A trim released parts of huge pages, which stayed charged:** 5.7 MiB on one board for over 20 s, at the expense of its page cache. The resident size does not show them. | `MADV_COLD` splits the pages first. | A test reads the pages' flags. |
| Each trim was followed by a collapse of the whole heap. With the split, that took 3% of the quota, and made 2 to 5% of the messages late, in bursts. | The collapse waits for 30 s, and then takes 2 MiB at a time. | Back to 0.1% |
| One idle script process reserved 6.3 MiB. So exhaustion began at 37.7 MiB even with a small executable, 9 MiB before a kill. | A single small one reserves 2.3. | Exhaustion at 41.7 MiB, and a kill at about 47 (computed) |

Fragmentation was a wrong guess. Under load, 26 to 30 of a successor's 31 resident MiB were allocated. The heap has large holes only after the cache has yielded, and the allocator's own cache has at most 1 MiB.

**There is no hard bound.** The store's buffers, the loaded values and the waiting publishes each have a limit, and together they still exceed the distance from exhaustion to a kill. Only the measurement guards that sum.

### Why a late link cost more than a dead board

It does not, on quiet VMs. With ccd7768 on 30 boards, the worst window had 0.41% late after two late links, and 0.89% after the same two boards were off for 10 s.

- **The loads afterwards are the return.** The board gets its 2,000 cells back within 10 s, and each subscriber's read loads a value. Its partitions are not ordered by successor, so the loads meet 30 sets of chunks at random, and read up to 150 KB each.
- **Saturated successors declared `slow_cpu`,** and gave away 2,300 cells each: three of them in one run with a slower build, which then had 24% late. At its quota a board uses less than 1.25 times the CPU time of peers at 80%, so the comparison did not see its work.
  That verdict now waits until 4 s after the node has gained cells. A unit test shows the rule. Boards that were saturated without new cells still took it.

Three sites of 30 boards then ran side by side on the same six VMs, twice, with `quick` builds, 0.22 cores, 2 MiB of ballast, disks aged for 1,750 s and 0 to 10% steal time.

| Build | Late, %: the 8 s after the delay began | The worst 4 s of the return | Worst window |
| --- | --- | --- | --- |
| ccd7768 | 2.3; 3.2 | 1.75; 1.63 | 1.08; 1.07 |
| All changes | 2.7; 5.6 | **0.18; 0.19** | 0.75; 1.57 |
| The same without the pace of returns | 1.7 | 1.23 | 0.69 |
| The same with half of the chunks under pressure | 3.7 | 0.14 | 1.00 |

**The pace of returns is the one clear gain.** A busy host returns 17 quiet cells a second, so a board's return takes 25 s. After a restart of the whole site it takes about a minute, at 15% more CPU.
The takeover itself is no better, and was worse in one run, whose boards began it with 1.6 MiB more.

**The bounds of f2266fe are mostly reverted, without proof that this is faster.** A successor now declines a degraded host's cells only with exhausted memory, which restores the 5 s under mere pressure. Its loads have no lower limit,
and only exhaustion halves the cache of chunks. The reason is one run of ccd7768 under pressure, which read 170 KB per load and took 25 s.
Three earlier comparisons favored ccd7768, by up to 14 against 37% late, and the kill above was in one of them. All three had the repeated collapse, and began during a return. They were not repeated.

Taking all unused cells at once, instead of waiting while the successor is busy, was worse in all three side-by-side runs that tried it, and was dropped.

### 96 boards

One run of 260 s on six VMs with 0 to 3% steal time, with a profile-guided build of 8c976ad7 and 2 MiB of ballast. The nodes had run through 2,700 s of aging, on disks that already had about 2,000.
Two links were late from 40 to 50 s, and a strip of two was lost at 160 s. **Every check passed.** The worst window had 0.41% late, where the same delay gave 7% before, at 14% steal time.
The return of the cells left 0.14% late, the worst failover took 2.8 s, and the peak was 56.8 MiB.

### The aging

Its limit of 256 writes per board in flight is shared by all boards, so the unanswered ones collect at the slowest: up to 16,000 per board of one slow VM among 64 (computed).
The rate now falls while over 0.5% of the writes take 500 ms. On six VMs it still reaches 50,000 a second each. The connections of the setup close afterwards, except the one per machine that times the failover.

## 1,000 boards again

**Target A is missed. The boards held 400,000 messages/s for 660 s, and the strip loss then killed 961 of the other 975 nodes for memory, most within 20 s.** The run was stopped at 735 s.
No reply was wrong, but the final counters could not be read, so nothing shows that every write survived. Fourteen relay commands did not reach a connected relay; when was not traced.

One run of `target-a.toml`, with a profile-guided build of b37f41a7, on 64 VMs of 8 cores. They were the fastest of 70 in a probe. One had 14% steal time and the others at most 5%, and the fixed task took 3.4 to 11.9 ms.
**The aging was ended after 660 s of real time,** at a mean age of 2,690 s instead of 3,600. The cells of the slowest machine had 940. It ran at about 25,000 writes a second per VM, and did not collapse.

### Where the time goes

Before the fault, 0.16% were late, and 0.62% in the worst 30 s of the timeline. In the median machine and quarter second, the typical request took 69 ms and the slowest 1% took 155. Requests were not traced.
At 575 s two boards of one VM declared `slow_cpu`. Two degraded boards had begun the first collapse. They now made 1.2 to 2.4% late for 8 s, with no kill.

Limits at the measured cost per message, for 263,623,075 answers in 659 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 56 | 370 | 713,000 |
| Sending, % of the link | 30 | 199 | 1,323,000 |
| Receiving, % of the link | 32 | 212 | 1,244,000 |
| Card busy, % of the time | 13 | 88 | 2,995,000 |

Per board, 0 to 60 s; 599 to 659 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 55; 55 | 67; 65 | 81; 78 | 350 (30); 30 (30) |
| Of that, the script | 6; 6 | 7; 7 | 8; 8 | 798 (30); 374 (54) |
| Of that, main | 43; 44 | 52; 51 | 62; 59 | 254 (62); 606 (30) |
| Of that, commits | 3; 3 | 4; 4 | 5; 5 | 232 (40); 30 (30) |
| Of that, loads | 0; 0 | 0; 0 | 1; 11 | 798 (30); 899 (3) |
| Of that, maintenance | 3; 3 | 5; 5 | 10; 9 | 40 (40); 127 (63) |
| Sending, % of the link | 30; 30 | 31; 31 | 33; 33 | 986 (26); 305 (49) |
| Receiving, % of the link | 32; 32 | 33; 33 | 36; 35 | 254 (62); 899 (3) |
| Card busy, % of the time | 14; 13 | 17; 15 | 21; 34 | 99 (35); 3 (3) |
| Periods of 10 ms that exhausted the quota, % | 3; 3 | 8; 7 | 38; 33 | 286 (30); 899 (3) |
| Waiting for reads, % of the time | 2; 1 | 4; 3 | 8; 33 | 286 (30); 899 (3) |
| Syncing, % of the time, summed over threads | 55; 54 | 57; 56 | 62; 61 | 213 (21); 553 (41) |

Boards compute for just over half of their quota, and otherwise wait for messages. The last ones are on the slowest VM (30), on that with most steal time (62), or are taking their cells back (3 and 899).

### The collapse at the strip loss

**The boards began it with almost no memory to spare.** The mean board had 32.0 MiB of heap, flat for all 660 s, beside **21.5 MiB of executable.** Pressure begins at 33.5 then, and the boards of the one VM that I watched entered it every 20 s.
I had assumed an executable of 15 MiB. The 96 boards that passed mapped 18.7, and their top board had 5.7 MiB less in all, ballast included. So that run did not test this state, which was my mistake.
Their nodes had been restarted after the creation of the cells, and had another build; which of these explains the executable is not known.

The figures are means per board. The nodes' metrics are up to 2 s old, and a kill's time is that of its node's last log line.

| s | Late, % | Waiting requests | Members that a board thinks alive | Gossip, KB/s | CPU, % of the quota | Event |
| --- | --- | --- | --- | --- | --- | --- |
| 659 | 0.1 | 25 | 1,000 | 0.08 | 56 | 25 boards lose power at 660 s. |
| 663 | 32 | 183 | 974 | 2 | 65 | 100 boards exhaust their memory by 664 s. The first is killed at 663.3 s. |
| 665 | 39 | 368 | 939 | 22 | 76 | 15,334 of the 49,971 lost cells have answered. About five nodes are dead. |
| 669 | 89 | 686 | 867 | 111 | 93 | 5% of the kills have happened. |
| 671 | 98 | 1,017 | 826 | 123 | 91 | Devices leave their boards, and their subscriptions are refused. |
| 677 | 100 | | | | | Half of the kills have happened, and 90% by 680 s. |

- **The kernel's reports are all alike.** In 866 of them, the median cgroup had 39.5 MiB of anonymous memory, 2.25 of kernel objects and 0.5 of shared memory. At most 0.1 MiB were dirty, and no huge page was left charged.
  So a kill comes 2.0 MiB beyond exhaustion. The median node's log ends 1.7 s after its first exhaustion, which is time enough for many samples: **the steps at exhaustion do not stop the growth.**
  The load thread met the limit in 414 cases, the main thread in 331, and maintenance in 96.
- **Most victims were no successors of the strip.** A device publishes to 67 cells, so the unavailable ones fill the windows of nearly all devices. A waiting publish takes about 2 KB (from a heap profile), so 1,000 of them take a third of the headroom.
- **Gossip spreads the overload.** At 665 s a board thought 61 members dead, when about 30 were. Gossip then rose to 1,400 times its usual bytes, while nearly all boards reached their quota. Its share of the CPU was not measured. Ninety-six boards cannot show this.

**Ninety-six boards reproduce the first kills in 7 minutes,** in one run of the same build with 6 MiB of ballast, from a first start, on disks aged for 1,400 s or more. The executable mapped 19.9 MiB.
Before the strip loss 0.16% were late, and afterwards 44%, with no recovery in 45 s. Thirty-one boards exhausted their memory, and three were killed. All three were on a VM whose fixed task took 21 ms against 5,
so that run does not separate the memory from the CPU. The kills did not spread. Its counters were not checked either, and 26 relay commands did not reach a connected relay.

### What stands in the way

| Figure | Target | Measured | Obstacle |
| --- | --- | --- | --- |
| Held | 1,200 s | 660 s | 5.5 MiB from the usual heap to exhaustion and 2 more to a kill, where a successor grows by 6 to 8 |
| Worst failover | 2 s | 8,266 of 49,971 cells within 2 s, and 31,298 never | The same. With memory to spare it is [the successor's CPU](takeover-cost.md#what-stands-in-the-way-of-2-s): 2.8 s on 96 boards. |
| Reads per message | 0.2 | 0.02 | Met before the fault |
| Written per day | 35 GB | 35.6, and 35.0 in the last five minutes | Marginal. Up to 7 GB are [padding](#wear). |

What to do next, in this order:

1. Make exhaustion a hard stop: an exhausted node starts no load, no fold and no further publish of a device while it is beyond the threshold. Test it with the heap profile of a node that is killed.
2. Find the 6 MiB that the executable maps beyond the budget's 16, after a first start. The testbed charges them all, where a real kernel would evict the unused ones.
3. Bound gossip's CPU, and stop suspecting peers that are only saturated. A simulation of 1,000 boards with a CPU model can show that.
4. Let the testbed restart a killed node, as a service manager does. The check would still fail, but the run would show whether the site recovers.
