# Holding the company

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
