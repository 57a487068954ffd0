# Memory of a node

## Problem

Each MiB of `--cache-mib` cost 2.35 MiB of resident memory, and a node with 10,000 replicas ran out of its 64 MiB during bulk creation
([site-testbed.md](site-testbed.md)). The guess was that the estimate of a value's size was too low. It was, but that explained little.

`scenarios/many-replicas.toml` reproduces it on five boards. Memory figures are single runs on an 8-core VM shared with other builds.
They were taken with pages of 2 KiB for the cache of 16 MiB, and of 1 KiB otherwise.

## What the heap held

With a cache of 16 MiB, a node had 48 MiB of anonymous memory, but heaptrack saw a peak of 25 MiB. `malloc_stats` showed the rest:

| MB obtained from the kernel / in use | Main arena | Load thread's arena |
| --- | --- | --- |
| At the end of creation | 27.5 / 27.2 | 0.3 / 0.3 |
| After every cell has been read | 29.5 / 9.2 | 17.3 / 17.0 |

New values filled the event loop's arena. Values from disk replaced them in the cache, but in another arena, and the first could not shrink,
because replicas are scattered through it. So the cache existed twice; the engine's threads could add two more copies.

## Changes

| 10,259 replicas | Peak anonymous MiB |
| --- | --- |
| Before, `--cache-mib 16` | 47.8 |
| One arena | 31.2 |
| Packed tables too | 27.9 |
| The same with the default, `--cache-mib 8` | 21.8 |

With 1,060 replicas at a site's load per node, both changes together took the peak from 13.0 to 9.5 MiB.
Resident memory also includes about 15 MiB of the executable and libraries, which the kernel can reclaim.

**Packed tables.** A `BTreeMap<Bytes, Bytes>` cost about 160 bytes per entry and 770 per table (computed), and a `Bytes` could keep a larger buffer alive.
In the profile, 6.2 MiB of state came with 7.8 MiB of nodes and keys. Sorted pages cost 8 bytes per entry and about 100 per page, so the same budget holds more cells,
and a test holds the estimate to within 100 bytes of the allocator's count.

**Backlogs.** Three queues each kept any number of values outside the budget:

| Holder | Bound now |
| --- | --- |
| Cells whose requests wait for the engine | 2 MiB above the budget; then the value is evicted and loaded again |
| Runs queued in the engine, which share their cell's state | 4 MiB, with their payloads |
| Loaded values that wait for the event loop | 1 MiB; then the load thread waits |

Delaying loads instead of evicting would avoid the repeated reads, but one type with slow handlers would then block every other cell's load.

## Allocators

`scripts/compare-peers --systems cellswarm --scenarios loopback/uniform,loopback/large,loopback/hot --rates 40000,40000 --step-seconds 4`
on a 32-core VM, three alternating runs of 89622ce and a30bef6, four variants at a time. Ranges cover the six steps.

| | Uniform: µs per message | MiB | Large: µs | MiB | Hot: p99 in ms |
| --- | --- | --- | --- | --- | --- |
| Before | 83 to 90 | 30 to 32 | 85 to 92 | 66 to 76 | 5 to 19 |
| One arena | 86 to 89 | 29 to 31 | 87 to 93 | 69 to 75 | 10 to 36 |
| **One arena, packed tables** | 81 to 87 | 27 to 28 | 86 to 89 | 73 to 76 | 17 to 57 |
| Packed tables, mimalloc 2 preloaded | 77 to 85 | 33 to 35 | 83 to 88 | 59 to 65 | 4 to 20 |
| Packed tables, jemalloc 5 preloaded | 80 to 86 | 32 to 33 | 88 to 91 | 59 to 71 | 14 to 28 |

The other allocators save at most 3% of the CPU and do better with a large cache of large values, but start 4 to 7 MiB higher, which matters more on a board.
One arena has a cost: a longer tail on a cell with 40,000 messages/s, probably because a checkpoint contends for the arena's lock.
Pages of 1 KiB instead of 2 fit glibc's per-thread cache. In three later alternating runs the hot cell took 38 to 40 µs per message with them, against 40 to 43.

## Script cells in a cgroup

One of three nodes was moved into a memory cgroup. For 20 s it got 900 connections to 900 script cells of 200 KB with a slow handler, scripts that exhaust the heap
and the stack on both workers, and repeated deployments of a script at the size limit. The limits leave 8 MiB or more for what the node had been charged before the move.

| Code | Limit | Node's peak anonymous MiB | Result |
| --- | --- | --- | --- |
| Before | 56 MiB | 58 | **The kernel killed the node** |
| After | 56 MiB | 30 | No process killed |
| After | 40 MiB | 29 | The kernel killed a script process five times; the node kept answering |

The suspects had been the script processes, which reach 35 MiB together. The cause was the backlog's values.

## Subscriptions

A catch-up takes about 300 bytes, and an outage gave one to every subscription of a node. Beyond 4,096, a subscription to one cell now only records that it needs a read.
With 20,000 subscriptions, an outage adds 126 bytes to each instead of 323. The first version had one such set, in which a healthy cell's read could wait a minute behind retries.

An HTTP event stream holds one batch of up to 192 KiB while its client does not read. That batch is now charged to the token's budget for responses, as MQTT deliveries are.

## What remains

A replica costs about 0.45 KB, and hosting it 0.9 KB more: 6 MiB at twelve times a board's usual cells. Narrower fields would save an estimated 15% of that, and were not built.
A node with 100,000 replicas therefore still needed 114 MiB (138 before). [packed-replicas.md](packed-replicas.md) continues from here.
