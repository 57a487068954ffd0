# Flash wear against latency

## Problem

At site load a node appends 170 records of about 100 bytes a second, 1.5 GB a day. Each sync writes at least a 4 KiB page, so syncing at once writes
mostly padding. The limit is 16 GB a day and the goal 8, while the p99 of a whole message must stay under 250 ms.

Figures are single runs on an 8-core VM. Device bytes are the write counter of a loop device with a journaled ext4 that nothing else used.
Amplification inside a card's controller is not included.

## File-system metadata

Device bytes for each of 1,000 writes of 4 KiB with `fdatasync`:

| Log file | Bytes per sync |
| --- | --- |
| Appended to | 26,595 |
| Preallocated with `fallocate` | 16,409 |
| **Overwritten** | **4,096** |

`fallocate` is not enough, because the first write to each block changes the extent tree. Filling every new file with zeros would double the log's writes.
So two files are filled once, 256 KiB at a time, and then reused. A measurement of a few minutes must subtract `preallocated_bytes`.

## When to sync

`cargo run --release -p cellswarm-storage --example benchmark -- wear --directory MOUNT --seconds 7200 --padding-bytes-per-day N` runs the real store in virtual time,
with Poisson arrivals, syncs of 3 to 40 ms (mean 10) and an empty bucket. Rows above 9 GB ran for 1,800 or 3,600 s. Latency runs from a record's arrival to the end of its sync on one replica.
The fixed window is `--window-ms` in commit 180728a.

| Policy at 170 records/s | Syncs/s | Log, GB/day | Device, GB/day | p50 / p99 |
| --- | --- | --- | --- | --- |
| Sync at once | 86.2 | 30.5 | 34.7 | 14 / 46 ms |
| Window of 20 ms | 48.1 | 17.0 | 20.9 | 20 / 48 ms |
| Window of 50 ms | 20.0 | 7.1 | 9.8 | 35 / 71 ms |
| Window of 70 ms | 14.3 | 5.1 | 7.6 | 45 / 89 ms |
| Padding budget of 10 GB/day | 32.5 | 11.5 | 14.6 | 25 / 55 ms |
| Padding budget of 4 GB/day | 15.7 | 5.5 | 8.1 | 42 / 88 ms |
| **Padding budget of 3.5 GB/day** | **14.2** | **5.0** | **7.6** | **45 / 95 ms** |

The other 2.6 GB of the last row are snapshots (2.0), the synced position once a second (0.35) and file-system metadata (0.17).
The first guess, 4 GB, missed the goal by that metadata.

At a steady site load the budget is no better than the window with the same wear. It is better at other rates (with a burst of 1 MB):

| Records/s | Window of 70 ms | Budget of 3.5 GB/day |
| --- | --- | --- |
| 5 | 12 / 82 ms, 2.4 GB/day | 8 / 37 ms, 2.5 GB/day |
| 2,000 | 45 / 89 ms, 40 GB/day | 18 / 47 ms, 54 GB/day |

## Choice

The default is a budget of 3.5 GB a day with a burst of 400 MB, so a board that reboots daily and spends its burst each time writes 8.0 GB.
The burst gives about 100,000 commits with no added delay, which covers development, creation of cells and a restart.
A window would hold every sequential client to 14 messages a second at all times.

The costs: a node at sustained site load has an empty bucket, so each synced step of a failover or of a sequential client waits up to 100 ms there.
A site that prefers latency can set 10 GB and stay under the limit. And a commit that just exceeds a page writes two, which is the extra wear at 2,000 records/s.

## Review on whole clusters

The burst hides the steady state from any run shorter than 100,000 syncs, so docs/performance.md also has
latency and failover with it spent. Both stay well inside their limits, but the median failover of
0.5 s misses its goal of 0.4 s. The default stays. `dev` runs without a budget, because a sequential
client on an SSD would otherwise drop from 1,000 to about 10 messages a second after two minutes.

In 0.4.0 the default became 7 GB; see batched-wake-ups.md.

## A misleading counter

The timer benchmark first read `write_bytes` in `/proc/PID/io`, and reported 220 to 250 MB/s per node. Over the same 5 s, that counter rose by 1,304 MB for one node,
its `wchar` and `cellswarm_disk_written_bytes_total` by 37 MB each, and the device's counter by 213 MB for all processes together.
The kernel probably charges a whole large folio for each small overwrite. The benchmark now reads `wchar`.

## Bytes that buy no latency

The goals are 8, 16 and 35 GB a day for the usual load and targets C and A. They were at 10.3, 20.2 and 35.5.
The question for several machines was what C and A write without [the clock's writes](bursts.md#the-clock-wrote-ten-times-a-second), which need over 32 boards.

**A commit that waited for a full page always wrote two,** because records arrive in batches. A model of the log alone, with batches every 6 to 10 ms, gave the 41 commits a second of A. GB a day, and the mean wait for a sync:

| A commit starts at | Usual load | C | A | 4,000 records/s |
| --- | --- | --- | --- | --- |
| 4,096 bytes | 8.1; 33 ms | 9.0; 32 ms | 16.7; 25 ms | 29.7; 20 ms |
| 3,072 | The same | The same | 15.6; 23 ms | 26.8; 19 ms |
| **2,560** | The same | The same | 15.5; 22 ms | 25.8; 18 ms |

Both changes together, in plain release builds on three VMs for 400 s without a power loss, one run each:

| | Before | After |
| --- | --- | --- |
| C on 45 boards with new disks, from 80 s | 13.5 | 12.4 |
| A on 42 boards, aged for 900 s | 35.5 on 96 boards, with a strip loss | 32.1 |

On 300 boards the clock's writes had been about 6 of C's 20.2 GB, by its syncs outside the store. That size was not run again, and C's folds had hardly begun at 400 s.

**The usual load stays at 10.5** (24 boards, 420 s, before these changes, which do not affect that size). The padding budget is 7 of it, and the records about 1. The rest is the manifest every second (0.7),
the evidence (0.35), and checkpoints with their manifests. Without the first two, which bound what a rollback or a damaged page can hide, it would still be 9.4.
So only a budget of 4.5 reaches 8, and that makes messages wait. Lateness wins, and the goal is missed.
