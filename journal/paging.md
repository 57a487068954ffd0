# Values that load in pages

## Problem

A board of the company hosts 2,000 cells with 32 MB of state, and has a cache of 8 MiB. Half of its messages loaded a whole value
([many-cells.md](many-cells.md)), with 3 to 6 device reads per message. Most handlers use one or two keys.

## Options

| Option | Verdict |
| --- | --- |
| Whole values from one contiguous copy | 0.28 to 0.46 reads and 10 to 14 kB per message in a model of the store, against 0.17 and 1.4 kB with pages. |
| Keys and lengths in memory, values on disk | A blind write needs no read, but a state of short values saves nothing. Not built. |
| Changed pages in a swap file | Independent of the store, but about 10 GB of writes a day (computed). Not built. |
| Changed entries in memory until the next fold | 19 MB for random edits (computed). Not built. |
| The store applies the deltas to a page | A delta names a key by a prefix, which is ambiguous at a page's start, and all deltas take twice the memory. Not built. |
| **The host logs its patches, and verifies each page by a hash** | Chosen. The store only reads bytes at an offset, and reports new bases. |

A *page* is a fixed range of keys, about 1 KiB when its base was written. The first design put placeholders among the table's leaves. A
leaf's first key changes with each write, so a key could have moved into a placeholder's range within one run's writes.

Each page logs its changes until they reach half of its length. It is then *pinned*: it stays in memory, without a log, until a fold has
its last change. That bounds the log, and a key that every message writes costs nothing more.

## Why a miss is never an absent key

- `Table::try_get` returns an error for an evicted page, and the other accessors panic. Counts include the evicted pages, so the state limits hold.
- The handler API records the first miss, and the run's outcome is then a miss even if a script catches the error, loops or is killed.
- `Record::load_value` returns only whole values. Transfers, backups and `recover` did not change. An exhaustive match decides which operations run on a partial one.
- A page returns only with the 64-bit hash that it had. A stale base, a race with a fold and damage all end in a whole load, which the store verifies.

Three things were easy to miss:

- A delta abbreviates a key against the key before it, which may be evicted. It then uses the whole key.
- A repeated run with a new seed would prefer the random keys that are in memory. It keeps its seed.
- A prepared outcome may write a page that was evicted since. Evictions clear the content ID, and the host checks the written keys again.

## Measurements

`scenarios/target-a.toml` on 14 boards with cards, disks aged for 120 s, 400 messages/s per board, one board lost. One run each, on 6 cores
of a busy 32-core VM. The direct path edits a random key; the device path uses one key. Reads are per message before the fault.
The rows differ in the store too: the last four have its smaller chunk cache and its separate partitions for small values.

| Build | Path | Device reads | Whole loads/s | Peak MiB | Late after the fault | Worst failover |
| --- | --- | --- | --- | --- | --- | --- |
| Pages, and the old rule of eviction | Direct | 0.34 | 14 | 55.1 | 53% | 7.5 s |
| | Device | 0.02 | 8 | 60.6 | 5.6% | 7.1 s |
| Whole values evicted last, cache of 12 MiB, restarted disks | Both | | | Killed | | |
| **Whole values evicted last, cache of 8 MiB** | Direct | 0.28 | 0.3 | 50.4 | 0.00% | 3.2 s |
| | Device | 0.01 to 0.02 | 0.0 | 51.5 | 0.17% | 2.3 s |
| The same, aged for 900 s, on a quiet VM | Direct | 0.48 to 0.51 | 12 to 16 | 59.0 | At most 0.38% per window | 4.7 s |
| | Device | 0.01 | 0.0 | 55.2 | 0.16% | 3.9 s |

**A few whole loads cost 8 MiB.** A value was evicted after 1 + 32 KiB / its size passes, and passes are quick when few pages can go. The
14 loads a second looked harmless, but kept the store's chunk cache full, at the expense of the page cache.

**A larger cache was a wrong guess.** The budget assumed an executable of 16 MiB, but 22 to 25 MiB are mapped, and the testbed charges all of them.
With the kernel's 1.3 MiB, boards died at 39 to 41 MiB of heap, before exhaustion began at 44. It now begins at 38, and the cache yields from 32.

**Cells that fit into the cache** still keep a page map and a log. In a profile of 18 boards at a site's density (`perf`, 15 s, device path, 400/s each),
the functions of paging had 0.4% of the nodes' samples, and those of packing 0.1%. Inlined parts are not counted.

## What remains

- **The direct path misses 0.2 reads per message.** The cache is full with the small cells and the used pages of the others, so 56% of its messages
  miss, and 15 MB of page cache serve half of those. The rest of the heap takes 17 MB. Smaller hosts (1.4 KB each) and values (about 1 KB beside the state) are the next step.
- **On older disks it gets worse**: whole loads return, and the page cache falls to 7 MB. The probable cause is that the logs of changes fill the cache.
  They should request folds from 2 MiB, but only for a base that the node has had for 300 s, and aging runs six times faster than real time.
  A run of 20 minutes at the true rate would tell, with a metric of the logs' size. If it confirms this, weigh `MIN_FOLDED_BASE_AGE` against wear.
- Each miss on the direct path costs a second run and a wake-up. The thread that reads pages takes 6% of the quota, with the card's emulation.
- A large single value is one page, and sections other than the state are never paged.
- Only a scripted test covers the request of a fold, and no run has lasted for hours.
- Hosts still run a forecast and then replay it ([run-batching.md](run-batching.md)).
