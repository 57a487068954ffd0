# The site testbed

The problem: run 300 to 1,000 real nodes with a board's limits, cheaply enough that the results describe the nodes and not the machine.
What these runs broke is in [congestion.md](congestion.md).

## A slow sync

CPU time per commit (a 4 KiB write and a sync), three runs of 500 on a 32-core EPYC VM. The prototypes are in commit fc1f8de.

| Way | CPU per commit | Power loss |
| --- | --- | --- |
| The VM's real disk, no delay | 76 to 82 µs | Not simulated |
| Preloaded library that sleeps | 114 to 135 µs | Discards unsynced overwrites |
| seccomp notification | 256 to 262 µs | Would need a second notification for each write |
| FUSE (`tools/fault-disk`, development build) | 450 to 490 µs | Complete, with torn writes |

The library won. Its first design had an undo log, with about six more system calls per commit. Holding overwrites in the node's memory until the sync ends makes SIGKILL discard them for free.
It needs a dynamically linked binary, and leaves appends and renames to the FUSE tests.

## The network

A router replaces a bridge: 1,000 boards on a bridge need a million neighbor entries, and here two permanent ones each. Clients have their own namespace, because a drop in the sender's namespace is reported to its socket.
The machines' network passes only their own addresses and is limited in packets per second, so a tunnel batches packets over TCP. At 10,000 batches/s its thread used a whole core; it now sends 3,300.

## Questions for several machines

Written before the first multi-machine run. On one 32-core VM, 300 nodes at 10,000 messages/s use 17.5 cores, and faults use the rest.

1. What rate do 300 boards hold through a strip loss when their links are the limit, and not the VM's cores?
2. Do 1,000 nodes hold 33,000 messages/s? That needs about 58 cores at the measured cost, and more than the VM's 24 GB of free disk.
3. Which delays after a heal or a boot belong to the system, and which to 300 nodes that share 32 saturated cores?

The answers:

1. The links were never the limit. At 200,000 messages/s they are about half used, and the slowest VM decides.
2. Yes. Eleven 8-core VMs are the fewest that suffice, and CPU limits fewer.
3. They belonged to the system. The guess that more cores would hide them was wrong: on 48 cores a site restart got worse, not better.
   One exception came later: when the 120 boards of `uneven-labels.toml` boot at once, the load is 1.4 to 4.9% late on 8 VMs, and under 0.3% on 15.

A message costs 1.2 to 1.5 ms of CPU at 33 messages/s per node, and 0.53 ms at 400. The profile is flat (the top user symbol has 0.8%): nearly every packet wakes a process with cold caches.

## Every run of `peak-rate.toml`

| Offered | 8-core VMs | Code | Late before / after the loss | Worst failover |
| --- | --- | --- | --- | --- |
| 120,000 | 16 | Flow control only | 23% / 83% | 56 s |
| 120,000 | 24 | With the retry budget | 4.2% / 16% | 38 s |
| 120,000 | 30 | The same | 0.14% / 4.9% | 1.06 s |
| 120,000 | 36 | The same | 0.98% / 1.6% | 7.6 s |
| 70,000 | 23 | The same | 0.13% / 0.06% | 1.00 s |
| 110,000 | 34 | The same | 0.12% / 0.15% | 0.88 s |
| 120,000 | 34 | With scaled timeouts, and no catch-up while overloaded | 0.10% / 0.05% | 0.92 s |
| 160,000 | 43 | With limited offers too | 1.8% / 1.4% | 4.3 s |
| 120,000 | 21 | 543cf11 | 0.08% / 0.03% | 1.18 s |
| 160,000 | 29 | 9de251b | 0.10% / 0.10% | 1.22 s |
| 200,000 | 39 | The same | 0.12% / 0.12% | 1.18 s |
| 250,000 | 40 | 13f8177 | 16% / 16% | 34 s |

In each failed run from 24 VMs on, one or two VMs ran out of CPU while the others had 2 to 4 idle cores, and their nodes fell behind. Each later run left those VMs out.

## Builds of the published runs

`company.toml` ran on 2083bcc, and `thousand-boards.toml` on 9 and 10 VMs on ab4a7d1. The fourth strip loss, the third ballot fight and `missing-labels.toml`
ran on 13f8177. The fifth strip loss, the last two ballot fights and the power loss on 8 VMs ran on 039a51e, and all else on 9de251b.

## Memory at 10,400 replicas per node

One node of the 2-million-cell run exceeded its limit with 63 MiB of anonymous memory. 100 boards with the same cells per node gave these peaks of resident memory:

| Setting | MiB |
| --- | --- |
| `--cache-mib 16` | 71.1 |
| The same, with `MALLOC_MMAP_THRESHOLD_=131072` | 69.0 |
| `--cache-mib 8` | 52.0 |
| `--cache-mib 4` (5% late, on slower VMs) | 42.9 |

The guess that glibc retained large buffers was mostly wrong. Each MiB of the cache's budget cost 2.35 MiB, and the default became 8. [memory.md](memory.md) has the cause and the fix.

## Mistakes in the testbed

- One generator thread saturates at 7,000 messages/s, because its sends also run the router. That made a recovered site look 100% late for 15 s.
- `use_direct_routing` was ignored at first, so the early ballot fights reached the hot cell through other nodes only while its host failed.
- Link counters were counted twice after a restart.
- Throughput omitted the answers to retries. The check of a heal now requires both the rate and the latency.

## Review of the exemption before a fault

The [independent check](independent-check.md) read f506f42, and agrees that the old verdict was wrong: it required answers to messages whose majority a fault removed before their 250 ms had passed.
The new one exempts exactly one more interval of 250 ms per fault, and a test shows that the interval before it still fails. No limit, workload or safety check changed.
It is slightly more lenient than necessary, because it also exempts that interval for cells that the fault does not affect.
