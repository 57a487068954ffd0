# Storage: a reused log and snapshots that defer folding

The snapshots described here are replaced by [partitions](partitioned-store.md).

## Problem

A node holds 833 to 50,000 replicas, 13 to 160 MB, in a process of 64 MiB. Followers append deltas of about 80 bytes without loading the value,
170 a second at site load and 200,000 in benchmarks. Something must fold those deltas into values without rewriting 16 KB for a few of them,
detect all damage before the node votes, and run deterministically in the simulator.

All figures are from an 8-core x86-64 VM shared with other builds, and are single runs unless three are given.
`BENCH` is `cargo run --release -p cellswarm-storage --example benchmark --`. It sends half of the deltas to an eighth of the cells, and checks every cell's count after a recovery.

## Where checkpoints go

Two hours of site load on 833 values of 16 KB, with a checkpoint about every two minutes. The deltas alone are 1.2 GB a day.
The log is excluded. The libraries had a 2 MiB cache, and fjall a 4 MiB memtable; their program is `crates/storage/comparison` in commit 180728a.

| Option | GB/day | Peak memory | On disk |
| --- | --- | --- | --- |
| redb 5, rewrite each changed value | 20.0 | 5 MiB | 31 MB |
| fjall 3, rewrite each changed value | 25.6 | 22 MiB | 26 MB |
| redb 5, deltas as keys, folded at the value's length | 11.2 | 6 MiB | 71 MB |
| fjall 3, deltas as keys, folded at the value's length | 5.5 | 14 MiB | 46 MB |
| **Own immutable files, folded at the value's length** | **2.0** | 5 MiB | 20 MB |

Corruption detection did not separate them. Of 20 random bit flips per variant, fjall reported all; redb, with `check_integrity`, reported 7 and 9,
and the others changed nothing. Neither returned wrong data. But a day's 8 GB leaves under 3 GB beside the log, which only our own files meet.
They also share the log's entry format and replay code, and need no thread, so the simulator runs all of it. fjall starts its own workers and opens its own files.

## Decisions

- **The index holds locations only:** 12 bytes per log record, and 17 per snapshot entry. Snapshots store compacted log records, so a checkpoint needs no header in memory.
- **Every commit starts a new page.** Appending to a synced page costs the same page write, and a power loss could tear the synced part.
- **Checksums are salted with the boot and the entry's index.** With a salt of the offset, a zeroed sector would look like padding and hide a lost record.
  Without the boot, entries that survived beyond a torn tail could rejoin the log later.
- **The manifest has two copies, and structural changes go to both.** A torn copy and a damaged copy look alike, so falling back must never lose a record.
- **A failed sync is answered by writing again.** Linux may mark the pages clean, so a second `fdatasync` proves nothing. Unsynced entries stay in memory, and keep
  their positions when the disk returns. For the same reason recovery syncs the log and evicts it from the page cache before it reads.
- **Three threads:** commits, loads and maintenance. They share only a list of immutable files.

## Results

Each run has 20 loads a second. `slow-driver` models an SD card: one sync at a time, 3 to 40 ms plus its bytes at 10 MB/s; reads are not slowed.
Memory is the whole benchmark process. With 50,000 cells it is at 16 MiB before the driver starts, after recovery has built and freed the headers.

| `BENCH` arguments | Commit p50 / p99 | CPU per record | Bytes per record | Peak memory |
| --- | --- | --- | --- | --- |
| `slow-driver --seconds 45` | 48 / 98 ms | 40 µs | | 5 MiB |
| the same with `--burst-bytes 400000000` | 16 / 52 ms | 60 µs | | 5 MiB |
| `slow-driver --seconds 45 --rate 8000` | 21 / 95 ms | 5.1 µs | 233 | 9 MiB |
| the same with `--cell-count 50000 --value-bytes 3200` | 21 / 79 ms | 4.5 µs | 223 | 25 MiB |
| `driver --seconds 4 --rate 200000` | 1.9 / 2.4 to 3.5 ms | 2.54, 2.67, 2.79 µs | 207 | 8 MiB |
| the same for 8 s with 50,000 cells | 3.3 / 399 ms | 3.3 µs | 322 | 39 MiB |

Recovery verifies every byte: 5 to 35 ms for a site node's 24 to 44 MB, and 0.2 to 0.6 s for 200 to 300 MB, with the snapshots in the page cache.
On a card the read rate decides instead; that was not measured.

## What failed or was dropped

- **Prefetching.** `pread` of scattered log entries was 37% of storage's CPU time, so commit f7b82c9 read the entries of many cells in one pass.
  The guess was a gain of a third. Alternating runs gave 2.38, 2.57 and 2.29 µs against 2.54, 2.67 and 2.79, for 1.5 MiB and a second read path. It was removed.
- **A backlog limit of 220,000 records** coincided with a p99 of 897 ms at 200,000 records/s on 50,000 cells, where one merge rewrites 160 MB.
  With 480,000 it was 399 ms, and 14 ms in two runs with prefetching. Restore prefetching if that combination ever matters; a board's link carries a twentieth of that rate.
- **Values of 8 MiB** exist twice during a load or a fold. With both at once the process peaked at 72 MiB, because glibc keeps freed blocks;
  with `MALLOC_MMAP_THRESHOLD_=131072` it peaked at 38 MiB.
- **The first scrub** skipped the active log, where an idle node can keep all its records. A test that compares the scrub with recovery then found that it skipped the identity file too.

## Evidence

The tests compare the store with a list of records. With `SEED_FACTOR=60` they cut the power at every disk operation of 360 workloads, and ran 540,000 boots
under scheduled disk faults, 9,000 runs that resume after faults, and 40 random damages of each file of 480 disks, with no violation.
Five mutations each fail them: `skip_fsync`, `skip_directory_sync`, `skip_recovery_sync`, `ignore_corruption` and `wipe_keeps_replica_id`.
