# An independent check of the core's speed and recovery work

A model that had not written them read the allocation cache, prefetching, the polls after votes, catch-ups from kept deltas and
from bases, the sweep of departed senders, the admission of large writes, and the changes to health verdicts and host balancing.
It found one bug, by reading. The history showed no violation.

## Promises

An acknowledged write survives any minority. A retry takes effect once, and gets its first reply or `already_applied`.
An attempt that gets `overloaded` has no effect. Every node sees a failed board as down within 3 s, without traffic to it.

## Fixed

| Bug | Cause | Test |
| --- | --- | --- |
| A failed board whose two predecessors on the ring were degraded was still alive in other views after 50 s. Only traffic to it raised a suspicion, which a cell with just a timer does not cause. | A degraded node declares no peer down, yet counted as one of the two monitors. Each degraded successor now adds one monitored peer. | `degraded_predecessors` |

## Read without a finding

- A skipped poll loses no timeout: a host's schedule is cleared only if its last poll returned just a retransmission, and every member has voted.
- The backlog always ends where the chain begins. A patch base never becomes a record's value, and a 128-bit checksum covers the patched result.
- The sweep turns replies into ranges with the functions of the compaction, and keeps the latest one.
- The refusal of a waiting call is truthful also if an earlier host has proposed it, because the delivery carries `was_proposed`.

## Runs

Neither program is in the repository.

- **History.** Five processes and 40 clients ran for about a minute. Seven times, the two dead nodes restarted and two others were killed within 2 s, so every
  majority needed both rebooted replicas. The calls went to 150 small cells, 26 that rewrite 3 or 40 kB, and a hot cell whose senders changed after 12 messages.
  Each reply named its position and its predecessor. The 65,950 calls had no loss, repetition, fork or inversion, and the longest took 1.5 s.
  Each of 12,606 later retries got its first reply or `already_applied`. The checker failed on a forged violation of each kind.
- **Allocator.** Four threads, two with a cache, resized and freed each other's blocks of up to 5,000 bytes with alignments of up to 64, in 800,000 steps.
  Contents and alignment held on x86-64, and on ARMv7 under QEMU, where the prefetch instruction also assembles and runs.

The history had no `overloaded`, packet loss, degraded board or power loss. It is unknown whether it used a base older than the accepted value.

## Changed tests

`measure_takeover` is weaker: it no longer counts readahead, which it bounds by the other reads. A takeover may thus read up to twice as much. It has since been restored: only the bytes of a base within a block that was read ahead are subtracted.
A dedicated host now keeps an unused cell, so `other_cells_leave_a_briefly_congested_host` expects two cells instead of one, and
`node_that_gave_up_every_used_cell` expects the directory cell. Both still compare exactly.
The simulator's convergence accepts a degraded preferred host, but `verify_run` still requires each cell's return.
The three catch-up tests that now set memory pressure reach the same path as before. The changed health and uplink tests are as strict or stricter.
