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

On 759aa77, the worst failover took 2.9, 5.2 and 6.8 s at 0.2, 0.15 and 0.12 core. In a traced run of the dev profile, which took 5.1 s, twelve boards took over 330 cells each within 2.5 s.
Each then ran first requests at a steady 90 a second while it refused other calls, so we infer that its CPU sets that rate. The backlog of some busy cells waited at its ingress until its deadline.
Nothing was changed for either.

A node still takes over 48 cells at a time, so tens of thousands of cells with timers on one failed node would still be late. That was not measured.

## Cost

While peers keep failing, scans can take a fifth of a board's CPU time.

## Test

`timer_of_a_second_failed_host_is_not_delayed_by_a_large_replica_table` (scripted). `known_issue_failover_of_more_cells_than_the_successor_loads_in_5_s` (scripted) shows the rest, with a slow disk in place of the CPU quota.
`scripts/site run scenarios/{site,company}.toml --set scale_factor=0.024 --set strip_size=83 --set rack_size=42 --set cores_per_board=0.12` shows it in five minutes.
