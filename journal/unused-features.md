# What an unused feature costs

## Problem

Sinks, history, causes, the audit log and the client list must cost a cell that does not use them nothing. The [earlier comparison](causes.md#measured) of CPU time could not show
a difference below 10%, and the machine has no instruction counters.

## Method

`tests/benchmarks/unused_features.py` runs five real nodes under callgrind. One MQTT device publishes 50 readings a second, one at a time, to 20 cells of the device path's TypeScript type.
So no two messages share a batch, and the figures include all background work; they are far above those at the main job's rate. Each is the sum of all nodes, per message, in three windows of 500.
Log bytes exclude the padding of each commit. `quick` builds, x86-64, six reserved cores.

## Measured

| Build | Who uses the features | Instructions, thousands | Wire bytes | Log bytes |
| --- | --- | --- | --- | --- |
| The parent of "Send to HTTP endpoints, and stream events to them", which has none of them | | 553, 554, 541 | 799, 680, 664 | 230.2, 231.0, 230.4 |
| ccd77682 | Nobody | 606, 609, 593 | 714, 671, 663 | 230.3, 231.4, 230.1 |
| ccd77682 | 20 other cells, now idle: two sinks, one of them a stream; samples, causes, audited calls; a client list and a query | 636, 609, 615 | 761, 673, 668 | 231.2, 232.0, 231.0 |
| ccd77682 | The measured cells: a sample, a cause and an event for each reading | 671, 646, 663 | 1,241, 1,176, 1,197 | 820, 827, 822 |

The bytes are equal within the noise of about 10 on the wire and 1 in the log, apart from each first window, which probably has traffic from the setup. The last row shows that the method detects a cost.

The first two rows differ by everything that was added in between, and the first build was not incremental, so it inlines more. Callgrind's counts by function separate the features:

| Code, in the second row | Instructions per message |
| --- | --- |
| Causes: describing the message, and encoding it for the script process | About 90 |
| History: checking that a run has changed no series | 36 |
| The audit log: one flag of the token | 2 |
| Sinks, the client list, queries | No function with over 1 |

That is 0.02%. It omits branches that are inlined into other functions, and the script process, which does not run under callgrind.

## Found

| Cost | Size | Status |
| --- | --- | --- |
| Each iteration of the event loop took two turns of the subscriptions' empty sets of deferred reads. | 6,000 instructions per message, or 1% | Removed |
| While any pattern subscription exists, such as a stream to a sink, each node scans its replicas twice a second for cells without a host, whatever their type. | 3,900 per message, or 0.6%; about 40,000 per second on a node with 300 replicas | Open |

The scan grows with the replicas, not with the rate. By extrapolation, it takes 1.3 million instructions a second with 10,000 replicas. A stream's checkpoint is correct only if no such cell is missed, so
removing it needs an exact set of the stalled hosts. Filtering by the pattern first would still visit every replica.

## What failed

- Builds before and after each feature. Nine were too many for the time, and the windows' noise of 1.5% would have hidden each difference.
- Callgrind 3.19 lacks `pidfd_open`. With 3.27, a node crashed in rustix, which reads the header of the vDSO that Valgrind has unmapped. `valgrind_support.c` maps a page there.
- On shared cores, timeouts and takeovers raised single windows by up to 80%.
