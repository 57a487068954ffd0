# K36: slow failovers and late timers on nodes with many cells

## Status

Partly fixed.

## Found by

The site testbed's `company` on 24 boards, and a reading of the takeover code.

## Symptom

1. With 100,000 replicas per node, a timer was over 10 s late after a failure.
2. With 2,000 cells and 400 messages/s per board, a failover took up to 8.5 s.

## Cause

1. A node scanned its replicas for cells to take over once per 7 s, and only when its queue of them was empty. The boards of a strip are found to have failed one after the other,
   so the timers of the second waited for that scan, and for all idle cells of the first.
2. The boards are at their CPU quota before the fault. In a traced run, all takeovers had ended after 4 s, and the first requests then waited for their values: see [K29](k29-loads-outlive-requests.md).

## Fix

1. The failure of a further peer starts a new scan, at most one per 10 µs and replica, which also reorders the queue.
2. See K29. A board without spare CPU still misses the 5 s.

A node still takes over 48 cells at a time, so tens of thousands of cells with timers on one failed node would still be late. That was not measured.

## Cost

While peers keep failing, scans can take a fifth of a board's CPU time.

## Test

`timer_of_a_second_failed_host_is_not_delayed_by_a_large_replica_table` (scripted). The rest has no test for 8 cores: it needs 48,000 cells and real CPU quotas.
`scripts/site run scenarios/{site,company}.toml --set scale_factor=0.024 --set strip_size=83 --set rack_size=42 --set cores_per_board=0.12` shows it in five minutes.
