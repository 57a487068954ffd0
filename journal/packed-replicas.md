# Idle replicas in tens of bytes

## Problem

A replica took 0.45 KB and a host 0.9 KB more, so a board refused cells from 13,000 replicas, and needed 114 MiB for 100,000
([memory.md](memory.md)). A board of the company has 10,000, which took 6 MiB that its value cache lacked.

## Options

| Option | Verdict |
| --- | --- |
| Narrower fields | An estimated 15%. Not built. |
| Headers on disk | A read before each first vote, on a card whose reads are the limit. Not built. |
| Interned configs, and slots of one size | Seven hosts with six neighbors each give 2,500 ordered configs, and a swarm of 12 has 95,000. Not built. |
| Every replica packed, and unpacked for each visit of maintenance | One code path, but about 1 µs and two allocations per visit (estimated), for all replicas for ever. Not built. |
| **Pack above a number of awake replicas, and wake on demand** | Chosen. It extends the table of [dormant replicas](deleted-cells.md). A site's board has 830 replicas, so it runs the same code as before. |

A slot of 26 bytes holds what a follower changes in place: version, status and the time of the host's last message. The config,
ballots and name follow as varints in the bucket's buffer, with replica IDs as indexes.

## What a packed replica must not forget

- **Read rounds.** A resumed host keeps its ballot, and its output gate would count rounds from 0 again. A delayed `Confirmed` from before
  would then confirm a new read, on a host that may have been deposed. The node keeps one number, the highest round of any packed host.
- **An unsynced accept.** A packed follower appends a delta, and the host's retransmission wakes it before the sync. The woken record
  therefore waits for the last position that any packed follower has appended.
- **A lagging member.** The first design packed a host only if all members had its last value. One dead board would then have kept
  every host of its cells awake for the grace period. A packed host has one bit per lagging member.
- **That it is off its target.** A replica that was woken and packed again without a visit could have kept a stale flag, so the
  flag is stored only if it was computed for the present placement.

## Maintenance

A sweep evaluates one predicate per packed replica, and wakes those for which maintenance may have work, at most 512 of each role at
a time. The predicate errs toward waking. A replica that still needs work after 10 s is packed again, so that a partition cannot keep
the same 512 awake for ever. Takeovers scan the packed followers directly, and do not wait for the sweep.

## Measurements

A packed replica takes under 70 bytes with a name of 18 (`packed_replica_takes_tens_of_bytes`), and 32 more in the store's index.

`scenarios/many-replicas.toml` with cards, 100,000 cells of 1 KiB on five boards, 250 messages/s, and one board down from 20 to 60 s. One run each:

| Build | Peak MiB, of which 23 to 25 are the executable | Result |
| --- | --- | --- |
| 256 buckets that grow | 70.7 | Three boards killed |
| Buckets that double in number; cache of 12 MiB that yields | 71.9 | One board killed |
| Cache of 8 MiB, exhaustion from 38 MiB, and a smaller chunk cache in the store | 60.5 | Every write verified; 0.07% late from 5 s after the fault |

The table was never the problem by itself. In a heap profile of the first build it had 3.7 MB of a peak of 31, the store's write buffers 9.5,
its index 2.5, awake replicas 4.9 and the route cache 2. The heap was 13 MB larger than its contents. We blamed the reallocation of buckets of 10 KB. With
smaller ones, memory grew by 200 bytes per created replica instead of 270, which was not enough.

## 100,000 replicas, again, and with timers

With the [smaller executable](executable-layout.md), in plain release builds, one run each. The first rows are `many-replicas.toml` as above, for 100 s. Every write was verified and every window held.

| Replicas per board | Peak MiB, of which the executable | Worst failover of a fifth of them, each with a request |
| --- | --- | --- |
| 100,000 | 50.1; 15.0 | 18 s |
| 100,000, with an outdated order of functions | 56.5; 16.8 | 16 s |
| 145,000, the same | 60.4; 16.7 | 16 s |

`tests/benchmarks/idle_timers.py 100000` gives each cell a daily timer. Its nodes have no limits, and the figures omit their script processes. It showed two failures:

- **A restart took 95 MiB,** and 84 of heap two minutes later, because every record with pending work stayed awake. On a board that is a kill at each start. Beyond 12,288, those are now packed too, and a restart peaks at 48 MiB.
- **They counted as 140,000,** with the hosts' queues, against a limit of 110,000. The limit is now 145,000, which peaks where 100,000 did before.

Idle, a node has 43 MiB and takes 2 to 3% of a core for the followers' checks of their hosts. After the loss of a node, the others peak at 58 MiB.
Short timers beside those were at most 4 ms late, 40 s after the loss and 100 s after the restart; before the fix, 21 s.

## The memory of a failover

Elections that no request waited for ran at 7,000 a second. Each woke four replicas for over a second, faster than maintenance packed them.
A node with over 13,000 replicas now starts 160 a second while 4,096 more are awake than before the failure.

The first version only did that. In a scripted failover of 9,000 cells, the next member in rank then took 4,200 of them, and had to hand them back.
So that member now waits 1 ms longer for each cell beyond 4,096, except for cells with urgent timers or sends.

`many-replicas.toml` as above with 140,000 cells, on one quiet VM, one run each of plain release builds. The second also has the day's changes of the heap.

| Build | Awake replicas per board: before; at the peak | Peak MiB | Boards exhausted | All cells hosted after | Worst failover, with a request for each cell |
| --- | --- | --- | --- | --- | --- |
| Before | 2,050; 19,000 | 60.2 | Yes | 7 s | 18.1 s |
| Paced | 2,050; 6,900 | 57.7 | None | 16 s | 21.8 s |

A cell with a request does not wait for the pace. The last column is mostly the queue of the testbed's 28,000 requests.

## What remains

- Taking over 28,000 cells takes 16 s, and 22 s with a request waiting for each.
- With 100,000 replicas the cache is mostly given up, so nearly every message loads its value: 3 device reads.
- A fast creation of cells with timers got `node_full` at 33,000, probably because the new replicas were still awake. At 600 a second it did not.
- No board with limits ran with the timers. A restart of a whole site ran only in scripted tests, where it [delays due timers](core-changes-check.md#open).
- `status` and a new pattern subscription decode every packed replica in one turn of the event loop. Only [`status` was timed](core-changes-check.md#open).
