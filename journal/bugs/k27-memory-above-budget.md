# K27: a node can exceed 64 MiB

## Status

Partly fixed. Combined floods no longer reach the limit. Idle replicas are [packed](../packed-replicas.md), and a full node refuses new ones. The kernel's socket buffers are not charged.

## Found by

The measurements in [memory.md](../memory.md), and floods of a node in a cgroup.

## Symptom

114 MiB at 100,000 replicas. In a cgroup of 64 MiB, 700 connections that write values of 200 KB, beside scripts that
exhaust their heap, made the kernel kill a process.

## Cause

The ceilings of the buffers add up to twice the budget. Memory pressure only reduced what clients could add, and
released nothing. It ignored the real limit, and saw a script process up to 2 s late. In heap profiles of those
floods, connections, cached values, uncommitted deltas, replies and transfers each had 5 to 12 MiB.

Replicas also need an index in memory, and a full node accepts those of other hosts. The kernel's socket buffers are
not charged: 2,000 devices that sent more than the node read held 241 MiB. Version 2 of cgroups counts those, and
was not tested.

## Fix

Queued events of HTTP streams and MQTT connections are charged, catch-ups are bounded, and
[listings](t35-concurrent-listings.md) are limited.

Within 20 MiB of its limit, a node now shrinks its cache, returns free pages, delays calls behind a backlog of
transfers, and refuses nearly all connections. After a quick growth it measures itself and its children every 15 ms.

The table counts the runs of 25 s in which the kernel killed a process, in the dev profile on a 32-core VM.

| Flood | Before | After | With a margin of 26 MiB (not kept) |
| --- | --- | --- | --- |
| Large values and scripts | 1 of 2 | 0 of 4 | 0 of 2 |
| Also large replies and 2,000 publishers | 1 of 2 | 3 of 4 | 0 of 2 |
| Also slow subscribers and unfinished requests | 2 of 2 | 4 of 4 | 2 of 2 |

At those kills the node itself had 43 to 53 MiB, and script processes and the kernel the rest. On that VM all
processes had the same OOM score adjustment, so the kernel selected the node and not a script process.

Heap profiles of seven floods over 3,220 connections then showed what was still uncharged or unbounded:

| Holder | MiB | Change |
| --- | --- | --- |
| The state of a TLS handshake, 9 KiB in each new connection before its charge, even without TLS | 15 | Only a handshake allocates it, after the charge. |
| The buffers of HTTP clients whose calls were refused | 16 | An exhausted node closes a connection with its 429. |
| Uncommitted deltas, which were limited only per cell. The outcome of a worker also passed the delay of an exhausted node. | 12 | Beyond 4 MiB, a large outcome is discarded, and its call runs again later. |
| Two script processes, which grow between two samples | 16 | Each counts as at least 8 MiB toward exhaustion. |
| Reads ahead of throttled MQTT connections, 4 KiB each | Not measured | An exhausted node reads 256 bytes at a time. |

Exhaustion also lasts at least 2 s, because each dip had restored the full ceilings. Side by side, the kernel killed
a process of 50b47cc in 6 of 6 runs within 3 s, and none in 6 runs of 15 s with these changes. Their anonymous and
kernel memory peaked at 46 to 53 MiB. That is a measured margin: the ceilings still add up to more than the limit.

The 8 MiB of a script process do not exhaust an ordinary node. With 5,000 cells of 8 KB it had 20 MiB and one script process, which count as 28
of 44 MiB. The second process exists only until 2 s after a slow run.

A fixed size of the socket buffers was not tried. By calculation, 2,560 connections fit into the budget only with about 4 KiB in each direction,
which would slow every large call.

## Cost

An exhausted node loads more values from disk, and refuses new HTTP clients [without `admin`](exhausted-node-refuses-operator.md) while it has over about 60 of them or
400 devices. A node with scripts is exhausted 6 to 12 MiB earlier. In a burst of large writes, a handler can run twice for its one effect.

## Test

`node_releases_memory_before_its_cgroup_kills_it` (http_api), and
`full_node_takes_no_new_cells_of_other_hosts` (scripted).
Also `node_stays_within_its_memory_limit_during_combined_floods` and `connections_that_send_nothing_take_little_memory`
(floods), and `uncommitted_deltas_of_many_cells_are_limited_and_delay_no_small_write` (scripted).
`test_socket_buffers_of_clients_that_do_not_read_fit_into_the_budget` in `tests/regressions/test_socket_buffers.py` is expected to fail.
