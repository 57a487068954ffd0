# An independent check of the store, paging and packing

A model that had not written them read the partitioned store, values that load in pages, and packed replicas against the
manual's promises. It then recorded clients under faults. All five bugs came from reading; the histories showed no violation.

## Promises

An acknowledged write survives any minority and a blackout. Reads are linearizable, and a retry takes effect once.
No restart, fold or packing forgets a promise or tombstone. Damage to a value stops only that replica, and `recover` continues from
the latest value that passes its checksum. A handler cannot observe an evicted page. A conversion keeps the replica ID and all data,
also if it is interrupted, and changes nothing without enough space. A backup has every earlier write. Memory and disk use stay within their limits.

## Fixed

| Bug | Cause | Test |
| --- | --- | --- |
| `recover` installed an empty state although another survivor was intact: 2 of 108 lost cells in one run, and none after the fix. | A start reads no bases, so the survey ranked a damaged copy by its header. The fetch then returned the last valid value, which is empty. Each member now loads what it freezes, before the second survey. | `test_recovery_of_damaged_values.py` |
| The retry of a failed timer after a later one aborted a host that had evicted pages of the cell. | The order check iterated over two whole states. | `commute_on_a_partial_state` |
| A restarted node with 36,000 replicas that have timers had packed 123 after 160 s, against 28,000 before its restart. Unpacked, they exceed its replica limit. | A pass outlasted the 30 s between host checks, so each visit made the follower a candidate, which cannot be packed. | `restarted_follower_packs` |
| Cells that were created and soon deleted took 2.3 times the documented disk reserve. | A deletion is a short delta. It caused no fold, and the old base counted as live. | `deleted_cells_fit` |
| With all 2,560 connections open, 256 file descriptors remained for a store that may keep more data files open. Found by reading, and not run to a failure. | The reserve dated from a store with about 20 files. It is now 1,024. | `test_open_files.py` |

## Open

The first of these, and three of the looser tests below, were fixed in [company.md](company.md#smaller-changes).

A cell that removes most of its state without being deleted keeps its old base until the partition is folded for its age.
The store does not apply deltas, so it cannot see that the value has shrunk. A steady creation of such cells can therefore
fill 160 checkpoints, about 400 MB, whatever the live values take (`known_issue_removed_keys`). A fold after a bounded length of new
bases would fix it, and would also rewrite the active partitions during each large repair; that cost was not measured.

A node that starts with many timers counts as full until it has packed them, which takes two passes at 480 host checks a second.
The log line of a damaged base lacks the cell's name, because the name is in that base.

## Histories

Real nodes had a cache of 1 MiB. A script cell wrote, deleted, read and listed keys, and caught every error of its reads. There were
200 cells of about 100 KB and 3,000 to 5,000 small ones, each with one writer at a time that retried under a message ID, and concurrent readers.
A model replayed the writes. Each reply had to equal its state, and each read a state between the last acknowledged write and the last started one.
Every key was read after a final blackout, and after each backup again in a restored swarm. In each run the checker caught a removed key,
a stale read, a lost write and a repeated write that were put into the history.

| Run | Faults | Operations | Checkpoints, folds | Page reads | Damaged values |
| --- | --- | --- | --- | --- | --- |
| 6 nodes, backup under load | Kills, blackouts, partitions, a full disk | 45,754 | 270, 463 | 25,819 | 0 |
| 8 nodes, backup under load | Kills, pauses, overwritten bytes in data files, a wipe, full disks | 173,348 | 999, 2,135 | 108,125 | 1,264 |
| 8 nodes, after the fixes | Outages that moved replicas and left tombstones, blackouts, a kill | 131,428 | 863, 1,959 | 84,731 | 0 |
| 6 nodes, from 0.5.0 | Four kills during each conversion, with a start of 0.5.0 in between; then a kill, a wipe and damage | 27,624 | 127, 101 | 11,431 | 1 |
| 6 nodes, from 0.4.0 | The same interruptions; then kills and partitions | 66,482 | 298, 486 | 26,146 | 0 |

A further run had 9,341 calls and publishes with sends, timers and subscribers, beside 7,000 further cells that kept the nodes packing.
A 0.5.0 disk with too little space was refused with no file changed, and 0.5.0 refused a converted disk in the same way.
The faults were process kills, so torn writes rest on the store's own tests.

## Changed tests

Each changed or removed test of these commits has an equally strict successor, or follows from the rule that damage to a value keeps the replica ID. Four are looser:

- The reserve test's fixed part grew from a sixth of the values to 1.3 times them, so its limit is 22% higher.
- The bound on the number of files rose from 8 to 32.
- On a simulated node that has had any file damaged, a value that fails its checksum is no longer reported as divergence, for the rest of the run. Other nodes still report it.
- `HiddenRollback::without_evidence` pauses the background load for a second. The write that it avoids is one whose loss the guarantees state.
