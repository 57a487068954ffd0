# K27: a node can exceed 64 MiB

## Status

Partly fixed. A node now releases memory near its limit, but several floods at once still reach it.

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

## Cost

An exhausted node loads more values from disk, and refuses new HTTP clients while it has over about 60 of them or
400 devices.

## Test

`node_releases_memory_before_its_cgroup_kills_it` (http_api), and
`known_issue_full_node_takes_the_replicas_of_other_hosts` (scripted). The combined floods have no test.
