# Recovery after the loss of a majority

## Problem

When three of five disks are lost, the protocol correctly refuses to continue. The operator needs
the latest surviving value back in service, for thousands of cells. The directory and the catalog
can be among them, so a recovery cannot keep its lock or its progress in a cell.

## Design

- **Every survivor promises.** A run writes a generation above all known ones to each member that
  is not declared destroyed, and every later step checks that promise. A majority would not be
  enough, because any one member can hold a cell's latest copy.
- **No stored progress.** A cell is lost if its latest config, or the one that its seal names, lacks
  a majority, or if a record of that config is frozen. An interrupted run therefore leaves exactly
  the evidence that the next one needs.
- **One directory cell at a time.** The headers of 50,000 cells with five replicas would take an
  estimated 30 MB on the coordinator. One of 256 shards has about 1,000 headers, and contains
  everything that is needed to rebuild its directory cell before that is installed.
- **One installation per cell.** The first member of the new config fetches the value from its
  holder, and ordinary activation copies it to the others. Users' values do not pass through the
  coordinator.

## Rejected plans

These were rejected by reasoning, and were not built.

- **One generation for the whole command, with a request per shard.** A retried request could reach
  a second coordinator with another placement, and install a second config in the same epoch. Each
  request now takes its own generation.
- **Surveying only records.** Two stale records and one tombstone look like a live majority of an
  old config, although the cell has moved to nodes that are all destroyed. The survey includes
  tombstones, and also directory entries, which name the cells that have no copy left.
- **Treating any unknown replica ID as lost.** A coordinator with a partial member table would
  remove live voters. Each member now compares a digest of the survivor list with its own.

## Timings

One run, at commit 85870fe in the dev profile, on loopback, on an 8-core VM shared with other builds
(load average 45 to 49). Five nodes held 2,000 cells of 8 KiB and 263 system cells. Two disks were
wiped, and the log and snapshot files of a third were partly overwritten.

| Command | Time |
| --- | --- |
| `recover` | 2.8 s |
| `recover --apply` | 25.7 s |

Backups from before and after had the same bytes in all 2,000 values. The 256 shards run in
sequence, at 100 ms each. They were left sequential because the command is rare. It has not been
run on more than seven nodes.

A quiet machine and a release build still took 18.7 s, so the time went to timers. Each local step polled every 5 ms; polling after a quarter of
the elapsed time gave 13.2 s. Then each new host asked replicas without a record to confirm its first read, and retried after 40 ms. Waiting for the
write-back was not enough (11.8 s), because the smallest majority could still include such a replica. Also preferring the replicas that have voted
gave 2.8, 3.6 and 3.1 s, alternating with 18.2, 18.7 and 19.2 s before.
