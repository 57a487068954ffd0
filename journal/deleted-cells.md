# Deleted cells

## Problem

Deletion cleared a cell's state and nothing else. The cell stayed listed, counted and hosted, and
100,000 of them were reported to cost five nodes 106 MiB each. The register cannot simply go: its
version is a fencing token, and its deduplication entries keep retries and sends from running twice.

## Leaving the list

Only the last option was built.

| Option | Assessment |
| --- | --- |
| Mark the directory entry | A re-creation must unmark it before its state commits, or a failover leaves an unlisted cell with state. That is a protocol between two registers, and makes an existing cell depend on its directory. |
| Ask each listed cell | Exact, but one read per name, and every listing wakes every deleted cell. |
| Ask each member for its deleted replicas in the page's range | One call per member and page, and no change to the write path. |

A name is omitted if a majority reports the same synced value ID with a deleted status, which is a
quorum read. If only a minority does, or the value is a seal, the listing asks the cell's host, and
fails if the cell has no majority. Backups list deleted cells too, and skip the survey.

## Dormancy

A replica that stops watching its host as soon as it stores a deletion is unsafe over years: if the
host fails before it has filled a new member, nobody notices the missing copy. A message that starts
dormancy does not survive a restart. So there are two stored statuses. A `Deleted` cell is hosted as
usual. Its host proposes `Dormant` once every member has acknowledged the value, and any replica that
stores `Dormant` may then pack its header. That also lets a stop check count all voters as current.
A new epoch, or any change of the value, goes back to `Deleted`. A sweep wakes at most 512 replicas at
a time whose target has changed.

Release 0.2.0 stored the same status for deleted and idle cells. That encoding now means
`Unexamined`, so the next host loads the value and finds the deletion. `Idle` has a new encoding, and
a takeover of cells written since then still loads nothing.

## Measurements

| Memory per replica, with a name of 24 bytes | Bytes | Test |
| --- | --- | --- |
| Protocol: former host, follower, restarted follower | 38, 44, 48 | `dormant_replica_takes_at_most_100_bytes` |
| Storage index, with the cell in two snapshots | 34 | `index_takes_at_most_35_bytes_for_each_deleted_cell` |

The name stays in memory, because a register message carries only the cell's hash, and waking is then
synchronous. So a name above about 42 bytes exceeds the goal of 100 bytes. Loading the header from
disk would remove that limit, at the cost of a queue for the messages that arrive meanwhile.

Five local nodes with 20,000 cells that release 0.2.0 had deleted, in one run of a test build on a
loaded machine:

| | Hosted cells per node | Anonymous memory per node |
| --- | --- | --- |
| 0.2.0 | About 4,050 | 28 to 29 MiB |
| 31 s after the upgrade, all dormant | 44 to 63, the system cells | 23 to 27 MiB |
| After a further restart | | 9 to 10 MiB |

Most of the freed heap had not gone back to the operating system 3 s after the last cell became
dormant. `cell list` took 0.6 s, and the removal of the type 1.4 s.

## Removing a type

Cells store their deployment number and refuse older code, so the catalog keeps the last number of a
removed type. A backup lacks that type, so an import clears the number in its deleted cells. The
removal lists the type's cells again after its commit, and undoes itself if a call has created one.

What failed: a send to a deleted cell of a removed type stored `unknown_type` in the cell's error
log, which listed the cell again. Now only the sender records that error.
