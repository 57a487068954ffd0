# 2,000 cells per board

## Problem

`company` has twelve times a site's cells per board. On 24 boards, a strip loss gave a failover of 4.1 s in the median and 7.4 s at worst, and 57% of the later messages were late.
We guessed at the takeovers. But the boards already used 97% of their CPU quota before the fault: 490 µs per message. The hosted state is four times the value cache,
so 70% of the messages loaded their value. The load thread had 30% of the samples, and the allocator 22%.

Unless stated otherwise, each figure is one run of 24 boards on an 8-core VM, without link-time optimization:
`scripts/site run scenarios/{site,company}.toml --set scale_factor=0.024 --set strip_size=83 --set rack_size=42`.
One build varies by 10%, and a node with spare CPU spends it on more wake-ups, so small gains do not show.

## What 24 boards hide

With 1,000 boards, each has 200 client connections with two calls a second, instead of four with 100. No two calls share a packet. The six neighbors of a lost board
also get three times as many requests of the failover check at once. A temporary change of the load generator gave 24 boards both; such runs are marked *sparse*.

## CPU

| Changes, cumulative | µs per message | Failover: median; worst | Late after it |
| --- | --- | --- | --- |
| None | 490 | 4.1; 7.4 s | 57% |
| Large pages, eviction by size, fewer visits, no kernel read-ahead, no retransmissions to a lost follower | 453 | 2.8; 4.4 s | 0.8% |
| The same, sparse | 562 | 7.7; 16.6 s | 95% |
| A first form of the hedging rule below, and a TCP timeout of 50 ms at the client | 519 | 2.5; 17.9 s | 98% |
| The heap in huge pages | 445 | 2.1; 11.0 s | 31% |
| The client routes by placement; fewer pings between nodes came later | 442 | 2.6; 6.8 s | 1.6% |
| Hedges only after an unusual silence, and fewer pings | 423 | 1.7; 3.9 s | 0.00% |
| One wake-up per 20 ms | 316 | 1.4; 2.8 s | 0.00% |
| Later builds, three runs | 347 to 365 | 1.5 to 2.1; 2.5, 3.9 and 6.0 s | 0.00 to 0.74% |

The goal of 2 s is missed. Each neighbor takes over 333 cells and votes for 1,000 more, which takes it 2 s of spare CPU.

- **Large pages.** A loaded value of 16 KiB took 96 allocations, and now takes 3. A page is split only when an entry changes its length.
- **Eviction by size.** A load has a high fixed cost, so a value now stays in proportion to 1 + 32 KiB / its size. 47% of the messages load their value.
- **Fewer visits.** Maintenance visited 10,000 idle replicas a second, and a failover scanned all of them ten times a second.

The gain of each of these alone is below the noise. In runs of 12 s without a fault, one build took 450 and 404 µs. It took 455 without large pages, 454 without eviction by size
(265 loads a second instead of 186), 396 with all visits, and 446 with read-ahead. In profiles, they took the C library from 25% of the samples to 19%, and the load thread from 30% to 24%.

**Huge pages** alone gave 351 µs in that series. They need a kernel with transparent huge pages. Boards without them, such as any with a 32-bit ARM kernel without LPAE, get no gain. A TLB miss also costs a VM more than a board.

**The wake-up interval** is a trade-off. On the device path at 400/s per board:

| Pause | µs per message | p50 | Late before; after the fault |
| --- | --- | --- | --- |
| 10 ms, which a sync ends | 297 | 54 ms | 0.09%; 0.11% |
| 14 ms | 313 | 75 ms | 0.16%; 0.23% |
| 20 ms | 220 | 86 ms | 0.36%; 0.43% |
| 10 and 20 ms at 667/s | 237 and 176 | 54 and 85 ms | 0.09% and 0.46% after it |

The device path on 300 boards then ruled out 20 ms. Each run had its own 18 VMs:

| Pause | µs per message | Late before; after the fault |
| --- | --- | --- |
| 10 ms, which a sync ends | 341 | 0.21%; 0.27% |
| **15 ms (chosen)** | 284 | 0.33%; 0.43% |
| 20 ms | 281 | 3.8%; 16.5% |

The boards of the last run had spare CPU and refused calls. We suspect that they took their own pauses for congestion, whose threshold is 25 ms. Commit 25c5c95 has 20 ms.
On the direct path at 667/s (`peak-rate` on 24 boards), 15 ms takes 137 µs per message with a p50 of 46 ms. 10 ms takes 180 µs with 38 ms.

What failed: mimalloc (505 µs against 519, and 65 MiB), ignoring only the loads during a pause of 10 ms (493), and a pause of 30 ms that a sync ends (346 against 316).
glibc without fast bins and with a larger thread cache gave 437 against 519, but a program cannot set the latter for itself.

## Messages that stayed open

On 200 boards, the strip loss overloaded its 30 neighbors, and within 6 s every board. A minute after the load had ended, the boards still used 90% of their quota for ten writes a second,
and took each other's cells. So it was neither a stuck cell nor the load generator, but a congestion collapse:

1. A sparse connection is always silent, so the client hedged each call to a slow node, and then avoided that node.
2. A random node forwarded the call to the same host, with retransmissions and pings.
3. The client opened a new connection. The queue of TLS handshakes was served in order, so each client timed out before its turn. We inferred this step from the code and from failed connections.

The client now knows each node's usual delays, and turns to the next replica, which shares packets with the host and takes over from it. The newest handshake goes first.
In two later runs with overloaded boards, the last message ended 7 to 12 s after the load.

## The first result on 1,000 boards

The run had 56 VMs, a pause of 15 ms and `--set setup_requests_per_board=4`. The setup took 305 s. All 17.8 million writes were verified, and the peak memory was 63.6 MiB.

| Check | Result |
| --- | --- |
| Before the fault | Held: 399,899/s, 0.27% late |
| Failover | **Failed**: 2.15 s in the median, 6.3 s at p99, 36.2 s at worst |
| From 5 s after the fault | **Failed**: 388,857/s, 15.4% late, 216,833 errors |

The same load took 9% of a core on the fastest VM and 18% on the slowest, of a quota of 20%. From about 15%, the neighbors of a lost board saturated and stayed so.
Their queue delay grew to seconds, and they got retries through other nodes. About 13 s after the fault, some were declared down, and the gossip on two VMs that we inspected rose to 90 kB/s per board.

**This is not fixed.** Sparse runs of 24 boards with a lower `cores_per_board` also saturate. Commit 024a384 tries these changes together:

- A node reads its socket for longer, and keeps longer turns, while work is behind.
- A refusal at the host does not lower the cell's rank in admission.
- The client repeats a refused call at the likely host, for 3 s after that node's last success.

| Quota, one VM each | Worst failover: without; with them | Late after it: without; with them |
| --- | --- | --- |
| 16% | 24.3; 4.7 s | 77%; 0.7% |
| 17.5% | 10.3; 7.8 s | 24%; 10% |
| 17.5% | 3.1; 13.6 s | 0.3%; 26% |

That does not separate them from the drift of a VM, so we removed them. They deserve more runs, one change at a time.
The commit also pauses for 20 ms while a node loads many values. With that included, it was slightly worse than no change in both of two pairs.

## Merges of snapshots

The sixteenth snapshot started a merge of 100 to 160 MB, which had to end within one log file: 30 s at this load. That overloaded single boards before any fault.
A long merge now spans up to eight checkpoints. Running short merges separately too wrote over a quarter more in a test, so they stay part of a checkpoint.

**This is not enough for a lasting load.** In a run of 330 s, no message was late for 160 s, while the CPU use rose from 64 to 79% of the quota. Then every board started its merge,
6 to 26% were late, and at 300 s the swarm collapsed. A load by then takes nine reads, because each checkpoint adds a part to the chain of every active cell, and the page cache holds few of them.
A board with four times its cache in active state needs more memory, or values that load in parts. Neither was built.

## Bulk creation

With 16 requests per board, creation slowed from 300 to 130 cells a second, and some cells had no answer for 60 s. We suspected that admission starves large payloads.
It did, and no longer does, but these payloads have 60 bytes: the handler generates the state. Admission cannot see that, so hosts ran more first writes than their links carried.
Transfers were dropped at the queue's limit, and relays, retransmissions and snapshots sent the same bytes. Half of each link was waste.

| Changes, cumulative | Cells per second after a minute | Result |
| --- | --- | --- |
| None | 130 | Fails, with 1,585 resignations |
| A host keeps its ballot while followers wait for a transfer, and hands over only to a current member | 140 | Fails, with none |
| A relay skips its copy behind a backlog, and unneeded copies are cancelled | 170 | Fails |
| A first write waits while 256 KiB of transfers are queued | 280 | Passes; the links are full |

On 1,000 boards with six requests each, the setup still failed at about half of the cells, now with `overloaded`. The generator's 6,000 requests probably collect at the slowest hosts,
which must refuse them. It now repeats a creation for as long as others succeed.

## Repair

Each host started 256 / members repairs per tick, as if all hosts sent to one node. With neighbors only six do, so the share is now at least 8.
On 96 boards at a quarter of the usual load, every cell had five live voters 7.3 s after the grace period, as with 0.3.0. With a share of 4 it took 9.0 s.
