# From 330 to 240 bytes per message

## Problem

On five boards with full links, 0.2.0 held 19,000 uniform messages/s and 0.4.0 only 16,000. We suspected early refusals, but the failing steps
had full links. With fixed, rising rates, 0.4.0 held 19,000 too. There were two causes:

- A message took 330 bytes instead of 307. The checksum of each delta accounts for 20 of the 23.
- The search overloads the swarm before it bisects, and [the nodes then exchanged hosts](host-balancing.md#an-overloaded-swarm-exchanged-hosts).

## Changes

Each figure is one run of `scripts/compare-peers --systems cellswarm --step-seconds 3 --rates ...` on one 8-core VM, without link-time
optimization. A row removes one change from a build with the others. Commits 2e8759a and 42fb535 have the switches.

| Change | Scenario on `boards-5` | Held with it; bytes per message | Without it |
| --- | --- | --- | --- |
| Abbreviated batches | `uniform` | 24,000; 247 | 19,000, not 22,000; 286 |
| Shared shapes | `uniform` | 24,000; 247 | 19,000, not 22,000; 292 |
| A fast sync does not end the pause | `uniform` | 24,000; 247, p50 35 ms, 108 µs | 24,000; 260, p50 74 ms, 163 µs |
| A pause of 10 ms instead of 5 | `uniform` | 24,000; 247 | 24,000; 251 |
| | `zipf`, by search | 32,000 | 29,300 |
| Bundles | `devices` | 12,500; 362 at 13,500 | Not 12,500; 384 at 13,500 |
| A busy cell merges for 100 ms | `zipf` | 30,000; 191 | 22,000, not 27,000; 227 |

**Abbreviated batches.** A follower already knows a cell's epoch, round and version. A batch names the cell by 4 bytes and the version by 7 bits: 5 bytes
instead of 13, and 4 instead of 12 for a read. wire-bytes.md rejected short handles, because a stale one could name another cell. These have no
state: the receiver restores the full requests from its replicas, and handles none unless a 64-bit checksum of all of them matches. Otherwise the batch
counts as lost, and that peer gets full batches for 2 s.

We guessed that this would be rare. After a simulated heal at 3 to 10 times the capacity, about 50 batches per run were dropped, just when the swarm could least
afford it. An election or a catch-up now switches to full batches in advance, which left one in two runs.

**Shared shapes.** Cells of one type change alike, so the headers, lengths and patch steps of their deltas repeat. A batch sends each such
*shape* once, and then its index. The disk format is unchanged.

**Bundles.** A forwarded reading had about 65 bytes of header for 48 of payload. The calls to one peer now share a message, in which each header is a patch of the previous one.

**The pause.** A node with a full link sleeps between wake-ups, but each sync woke it, and an SSD syncs within a millisecond. We expected this to be the regression. It cost latency and CPU, but no throughput.

**Merging.** On a full link, a cell whose last proposal had several messages waits 80 ms for the next. 50 ms also held 30,000, at 204 bytes. A sequential client never waits.
A hot cell did worse with it, and sometimes collapsed at 13,000/s, probably because a burst of 25 KB counts as congestion. So a cell waits only while its deltas stay below 4 KiB.

## Not kept

| Option | Result |
| --- | --- |
| A pause of an eighth or a fifth of the median latency, to reveal a full inbound link (2e8759a) | No consistent gain on `boards-5/devices`, `boards-15/uniform` or `loopback/uniform` |
| No reply body for an MQTT publish (a9cdb75) | About 10 of 450 bytes (computed); the held rate was the same |
| A general compressor per packet | Not built. Its gain over shapes would be in the payloads, and a packet's length would then show whether two clients' data are alike. |
| Two followers at once, the others every 2 s with merged deltas | Not built. It would save about a third of the replication (computed), but leave most writes with three copies, and each lost packet would delay a commit. |

## Cost

Finding a cell by its prefix takes a sorted index. That lookup had 3.5% of the samples of `loopback/reads`, including the first cache miss on the replica.

## Range writes

On `loopback/large`, a fifth of the CPU went to copying a 64 KiB entry, comparing it and hashing it twice, for an edit of 16 bytes. A host now keeps only the overwritten
bytes, and remembers the entry's hash. In two alternating runs, 40,000/s was held where 32,000 was not, and a message took 112 µs instead of 121 at 32,000/s.
That build also had the work of hot-cell.md, so this is an upper bound on the gain.
