# The capacity of a hot cell

## Problem

With [proxies](hot-cell.md), a hot cell's host answered 2,200 to 3,000 messages/s. A load of 2,000/s was held only on fast VMs,
and the backlog of an outage kept the latency high for 9 to 20 s. The target was 6,000/s: 33 µs per message on 0.2 of a core.

Unless stated otherwise, a figure is one run of `hot-cell-site.toml` with `scale_factor=0.3` (36 boards) on an 8-core VM, without
link-time optimization. A *capacity run* has no fault, lasts 12 to 15 s, and offers 5,000 to 8,000/s. Equal runs differ by up to 13%.

## Roofline

| Resource | Limit at 6,000/s |
| --- | --- |
| The host's CPU | 33 µs per message |
| Its link | 208 bytes per message each way. A request had about 155, and a reply with two copies of its delta about 200 (computed). |
| Its memory | After a pause of 8 ms, a pointer chase through 64 KB took 155 ns per cache line, against 9 ns when warm. Huge pages changed nothing. So 33 µs buys about 200 dependent misses. |

A saturated board is throttled for most of each period, so each of its time slices starts with cold caches.

## Where the time went

Each row is its share of the host's samples, times the CPU time per answer. The VM may have been faster during the second profile.

| µs per message | Before: 2,683/s | After (a68c8d5): 5,356/s |
| --- | --- | --- |
| The script process | 22.5 | 10.1 |
| The node's side of its exchanges, and the forecast | 13.5 | 4.0 |
| Deduplication, state, deltas and the output gate | 17.7 | 7.9 |
| Receiving, decoding and admitting requests | 4.7 | 3.5 |
| Sending datagrams | 3.7 | 1.8 |
| The host's own devices | 3.7 | 0.6 |
| The commit thread | 2.0 | 0.7 |
| Wake-ups, HTTP clients, maintenance and the rest | 7.5 | 5.6 |
| **Sum** | **75** | **34** |

A checkpoint takes another 9% of the quota while it runs. At capacity the host sends about 820 KB/s and receives 460 KB/s, and the busiest
proxy uses 50 to 65% of its quota.

## What each change gained

| Step | Answers/s at capacity | Latency is back after `three-way-partition` |
| --- | --- | --- |
| Before | 2,683 | 14 s |
| Short encodings of requests and replies, encoded reply lists, key prefixes in pages (809c782) | 2,693 | 14.25 s |
| Also slabs, polls of up to 256 runs, and backlogs grouped by stream (cc72550) | 3,209 | 5.25 s |
| The same without slabs; without long polls; without grouping | 3,005; 3,289; 3,331 | |
| Also faster script runs (3e20f40) | 3,966 | 3.75 s |
| Also collecting runs until the next proposal, and no false loss reports (8b52a67) | 3,790 | 15.25 s |
| Also an exact forecast (77e61d3) | 4,208 | |
| Also the HTTP senders on their own thread, and other merged work (a68c8d5) | 5,356 | 2.75 s |

Long polls and grouping showed no gain by themselves. At that step the host still ran many tiny batches, and the false loss reports below
were active. They were not separated again. With both, a poll ran about 130 requests of 25 deduplication entries, and a message added
37 bytes to the delta. At 2,000/s without a backlog, 45 requests have 70 entries, and a message adds 70 bytes.

A load of 3,000/s is held, with 0.06% late (a68c8d5). At 4,000/s, 77e61d3 answered 3,928/s with 64% late.

On 120 boards and 6 VMs, eb746f8 passed every check in one run of each scenario:

| `hot-cell-site` with | Checks | Latency is back after | Late outside the faults |
| --- | --- | --- | --- |
| Its strip loss | 10 | | 0.08 to 0.10% |
| `ballot-fight` | 31 | 3.25 s after 8 s without a majority; at most 3.75 s otherwise | 0.08 to 0.71% |
| `three-way-partition` | 12 | 4.25 s | 0.10 to 0.24% |

## The allocator

glibc's `malloc` and `free` took 14% of the host, mostly in cache misses on free lists. Commit e8129c3 has three options for blocks of up to 512 bytes.

| Option | Answers/s, two runs | The node's CPU time per unit of the script's | Peak MiB: hot cell; device path |
| --- | --- | --- | --- |
| glibc, with a larger thread cache and no fast bins | 4,598; 4,971 | 2.74; 2.65 | 34.7; 32.8 without those settings |
| Our own slabs with bitmaps, which read no free block | 4,971; 5,575 | 2.38; 2.05 | 31.0; 34.3 |
| mimalloc, which purges free pages at once | 5,567; 4,924 | 2.08; 2.29 | 31.8; 34.9 |

The slabs were no faster than the library, so 771272b removes them. On the device path they saved 5% in one pair of runs; a later series
drifted by more than any difference. mimalloc's feature `no_thp` disables huge pages for the whole process, so the node set that option after its start.

**mimalloc was then removed**, so the figures in this entry that include it are about a tenth too high. With 2,000 cells and 200 connections per board, the peak was
62.6 MiB with it and 59.6 without. Using it only below 20 MiB of heap (024a384) gave 62.9. `company` on 1,000 boards reaches 63.6 MiB of 64 without it.

## What failed, and wrong guesses

- **The profiler was a part of the profile.** Sampling single processes at 5 kHz cut the cell from 2,000/s to 1,100/s. With system-wide sampling,
  task switches had 1.5% instead of the [13% seen earlier](hot-cell.md#the-remaining-limit).
- **Leaner encodings and searches** gained no CPU time, probably because they saved few cache misses. The shorter messages are needed for the link.
- **False loss reports.** A proxy reports a write as lost when a later one is answered. It took the reply to an early copy for that of a late copy,
  and reported all requests between them. A quarter of the requests were then copies. Copies now prove nothing about order, as in Karn's algorithm.
- **Collecting runs without telling the forecast** (8b52a67) executed each batch several times, and 73% of 2,000/s were late.
- **One wrong forecast wastes the rest of its batch.** The forecast missed gaps that open and close within a batch. A poll now also ends at the first write that was not prepared.
- **The load generator saturated first.** During an outage, each HTTP call opens a TLS connection. The thread that also ran the MQTT devices was 97% busy,
  and in one run they counted their answers up to 3 s after the host had run them. The HTTP senders now have their own thread.
- **A proxy window of 400 ms** instead of 200 gave 4,666 and 4,783/s, against 4,971 and 5,575.

## What remains

The target is missed. With mimalloc, the cell holds 3,000/s with 0.03% late, and answers 4,000/s with 3.25% late and no error.
Under overload its host leaves about a tenth of the quota unused, for no known reason. Commit a453424 has these trials, at 8,000/s offered:

| Variant | Answers/s |
| --- | --- |
| **None** | 4,865; 5,081; 5,395 |
| [Relay pairs](relay.md) that also form during a transfer | 5,486; 5,244; 5,457 |
| Collecting at most 64 requests | 5,229; 5,272 |
| Both, no reply bodies for MQTT, and 128 KiB of uncommitted deltas | 5,667; 5,763 |
| The same without the proxies' credit delays | 5,502; 3,082 |

None is kept. The pairs look best, but by reasoning they can delay a cell's last large change until a retransmission, and they were not simulated.

After an outage without a majority, the election and its first commit took 0.6 to 1.0 s, and the cell needed another second to reach its capacity.
Up to 60% of the requests then arrived before their predecessors. So the margin to the limit of 5 s is only 0.5 to 2 s.
