# The partitioned store

It replaces the snapshots of [storage.md](storage.md). The log, its parity and the manifest stay as decided there.

## Problem

A board of the company has 10,000 replicas of 16 KB, hosts 2,000 of them, and logs 2,000 deltas of 48 bytes a second. With release 0.5.0 that density
collapsed within ten minutes, without a fault. Each checkpoint added a part to every active cell's chain, so a load grew to 20 reads, of which 11 reached the device.
All boards merged in the same minutes, and a start read every value. On an emulated card with aged disks, a board answered 137 of its 400 messages a second.

## Options

**Copies of loaded values** (130 lines, no change of format). A host kept one contiguous copy of each loaded value in a temporary file, and later deltas in memory.
A load took 1.03 reads, and the load thread 20 to 39 ms/s instead of 90. It cost 4 to 8 MiB and 15 GB a day. On 14 boards, one run each:

| Aged disks | 0.5.0 | With copies |
| --- | --- | --- |
| No limit on the disk | 35% late (new disks, 900 s) | 0% for 430 s, then 5 to 24%; in a second run 3.2%, and 66 MiB |
| Emulated card | 96% late, 137 messages/s | 26% late, 383 messages/s |
| Loss of one board | Worst failover 8.2 s | 3.1 s |

It ended the collapse and did not hold the load, so it was never committed.

**Other stores,** each replaying one trace of such a board in 32 MiB, without ballots:

| Store | Device reads per message | GB/day | CPU µs per message | Card busy |
| --- | --- | --- | --- | --- |
| 0.5.0 | 5.9 | 69 | 338 | 213% |
| RocksDB | 1.4 | 53 | 225 | 104% |
| fjall (48 MiB) | 1.4 | 91 | 317 | 284% |
| SQLite | 4.7 | 117 | 393 | 264% |
| redb | 8.9 | 140 | 757 | 491% |
| Prototype with partitions | 0.46 | 47 | 49 | 51% |
| The same with pages | 0.17 | 41 | 28 | 20% |

## Design

[storage-format.md](../docs/storage-format.md) describes it. These choices differ from the prototype's, or were open:

- **A checkpoint is one file with a chunk per partition.** A file per partition would need seven syncs a second, each of which extends a file (22 KB of ext4 metadata, by [flash-wear.md](flash-wear.md)).
- **Jobs never overlap.** One rule then decides which chunks follow a base: those of its own file and of newer ones. There is no position per partition.
- **A cell's partition is written beside its base.** Creation, splitting, merging and the move after a reconfiguration are then one operation, which one manifest write commits.
- **Headers have their own blocks and table.** Replaying them from the chunks would read about 10 MB at a start (computed), and damage to a delta would hide a promise.
  Chunks repeat the header's changes, so a fold and a retired store need no table.
- **The store does not know which pages a host holds.** I first planned reads by key range, with the store applying the later deltas. That needs every hosted delta in the store's memory.
  The host keeps its own changes instead, and verifies each page.
- **A follower's batch is one log entry,** because all records of a commit share one. Only accepted deltas are logged, so no mask is needed. A record's framing fell from about 25 bytes to 12.
- **Prepares are not grouped.** They already share packets and a commit. In the runs below, a successor's unrequested elections took 130 to 350 ms each, 48 at a time,
  and the last cells answered seconds after the last election, because they waited for loads.

## Measurements

All runs: `cellswarm-site run scenarios/{site,target-a}.toml --set scale_factor=0.014`, so 14 boards with cards, with 400 messages/s each on the direct path to random keys,
and the loss of one board. They are single runs on six cores of a VM that ran builds beside them. *Task* is the testbed's fixed task, about 5.4 ms on that VM when idle.
The runs differ in that speed and in other changes of the same day, so a row shows a direction and not a ratio.

| Step | Age | Task | Late before; 5 s after the fault | Worst failover | Reads per message | Load thread, % of quota |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 (device path) | 120 s | | 86% in all | 18 s | 2.6 | |
| Partitions, pages | 120 s | 10.2 ms | 0.00%; 5.5% | 6.4 s | 0.39 | 3 |
| Small values apart, chunk cache of 6 MiB instead of 8 | 700 s | 10.2 ms | 0.33%; 63% | 10.6 s | 0.56 | 6 |
| New values folded in the checkpoint, 64 checkpoints for successors, urgent folds | 700 s | 7.3 ms | 0.00%; 1.0% | 6.0 s | 0.55 | 5 |
| No eviction in loads; after a restart of all boards | 700 s | 5.9 ms | 0.66%; 0.00% | 2.8 s | 0.48 | 1 |
| The same with 0.3 cores per board | 700 s | 7.9 ms | 0.57%; 0.00% | 1.9 s | 0.49 | 0 |

On the device path, whose handler uses few keys, the first version ran on a quiet VM at an age of 1,200 s: 0.14% late, 0.02 reads per message and 31 GB a day until the fault.
Then the successors exceeded their memory and were killed. The chunk cache was 8 MiB in that run, and is now 4. With the later steps and a value cache that yields under pressure,
14 boards held the load through the fault: on the device path with a worst failover of 2.3 s and 51.5 MiB, and on the direct path with 3.2 s and 0.28 reads per message.
The same build at an age of 900 s on quiet VMs had worst failovers of 3.9 and 4.7 s, with 0.01 and 0.5 to 0.6 reads per message, and 30 and 42 GB a day.

Opening the store of a rebooted board with 10,045 replicas and 320 MB of files took 0.42 s on its card, with 3.4 MB read. 0.5.0 read 272 MB, which takes 12 s.

Fourteen boards converted disks that 0.5.0 had just written, each with about 10,000 replicas in 189 MB. One took 19 s, with a card's syncs but not its rates; it read 469 MB and wrote 179.
No node exceeded 45 MiB, and the following load was answered correctly.

`benchmark driver --seconds 4 --rate 200000` takes 1.8 µs of CPU per record, with a commit p99 of 9 ms and 20 MiB. On another VM the old store took 2.6 µs, 3 ms and 8 MiB.
Pauses that shrink when checkpoints are under 5 s apart gave 15 to 16 MiB and the same latency in two alternating runs, and were dropped. No comparison with other systems was repeated.

Where the time goes in the fifth row, for the median board: 54% of the quota in all, of which the main thread has 40, page reads 8, commits 3, maintenance 3 and loads 1.
The card is busy for 27% of the time. With 0.5.0 and no card, loads alone took 39 to 50% of the quota, and maintenance 7 to 10%.

## Wrong guesses

- **"Whole loads are rare once values are paged."** A board did 15 a second, so the chunks of all hosted partitions stayed in the cache, and a takeover's did not fit beside them.
  Each miss costs up to 40 reads. Small values, which a host evicts whole, now have their own partitions.
- **"A new cell is its base."** It is an empty base and a delta of 16 KB. Partitions were sized by the empty bases, so some had 600 bytes of bases and 37 chunks of 300 KB in all.
- **"Evicting a chunk from the page cache is free."** The load thread's profile had `queue_work_on`, which the page thread's lacked. Linux drains the page lists of every CPU when
  `POSIX_FADV_DONTNEED` meets a page that it cannot drop, and waits for that.
- **"Small partitions merge by themselves."** The fold of a full partition closed the open partition of every group, and a board kept 286 partitions instead of about 130.
  The fix has a test, and no measurement on boards.
- **"A start may forget a damaged value."** The old start verified every entry. The footer now lists such cells.
- **"An obsolete base is harmless while the log has a newer value."** A start kept such a base after a tombstone, and its fold reported damage that did not exist. Seed 203 of the test with random sizes found it.
- The scrub evicted only the range that it was about to read. Linux keeps a large folio that such a range covers in part, so the scrub now evicts the whole file.

## What stands in the way

- **Failover within 2 s: CPU.** A successor must elect, load and answer 220 to 330 cells with the 40% of its quota that is free. Half as much quota again gave 1.9 s.
  Reading a partition's bases in bulk, and placing one group's chunks next to each other in a checkpoint, would each remove about a third of a takeover's reads (computed).
  Unrequested takeovers also wait about 1.2 s for the member table to declare the host down.
- **0.2 reads per message on random keys: memory.** A board has 5 to 11 MiB of page cache for 32 MB of hosted values. Page reads are nine tenths of the reads.
- **Wear.** The direct path wrote 35 to 55 GB a day, in runs that still folded the partitions of the creation. The computed steady state is 17 for the log, 11 for checkpoints and 9 to 13 for folds.
  A checkpoint could drop all but the last checksum of a cell's deltas, which saves a tenth. The usual load was not measured. Its 8 GB leave no room for the default padding budget of 7,
  which [flash-wear.md](flash-wear.md) weighs against lateness.
- **Memory.** The store holds up to 2.5 MiB of records, twice that during a checkpoint, 4 MiB of chunks and about 3 MiB for a fold. None of it yields when the node is under pressure.
- A damaged header block retires the replica ID, although the chunks and bases hold the same changes.
- Not run: 24 boards or more, two hours, an age of 3,600 s, a real card, or a conversion at a card's rates.

## Memory in a flood

`node_stays_within_its_memory_limit_during_combined_floods` began to fail in some runs, with the node killed 2 to 5 s into the flood.
Heap profiles showed memtables of 6 to 13 MiB. A commit took the whole queue of up to 8 MiB, so the memtable passed its limit before the next check,
and nothing in the store shrank while the node's memory was exhausted. These runs are in the dev profile, 6 to 12 side by side:

| Build | Runs with a kill | Peak anonymous MiB of the node and its script processes |
| --- | --- | --- |
| 0.5.0 | 0 of 12 | 42 to 56 |
| The partitioned store | 5 of 8 | 49 to 60 |
| Commits of at most 512 KiB | 2 of 8 | 50 to 61 |
| Also a quarter of the memtable and chunk cache in exhaustion, and unsynced records that count as a host's uncommitted changes | 1 of 40 | 44 to 56 in the others |

The median peak is still 5 MiB above that of 0.5.0. A fold takes 2 to 3 MiB, and could wait during exhaustion; a follower's unsynced records could be limited too.
Neither was tried. The effect of the earlier checkpoints on a site with 2,000 cells per board was not measured.

## Against 0.5.0 at the highest rate

`target-b-small.toml` on new disks, for 45 s with a strip loss at 25 s, in three alternating runs on a quiet 32-core VM, with plain release builds. All six held.

| Build | µs per message | Late after the fault, % | GB a day |
| --- | --- | --- | --- |
| 83e167f | 125; 146; 154 | 0.09; 0.22; 0.40 | 37; 37; 38 |
| 6444504 | 151; 145; 160 | 0.14; 0.19; 0.93 | 42; 42; 42 |

The redesigns so far do not make a message cheaper.
