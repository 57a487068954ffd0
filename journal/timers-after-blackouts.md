# Which timers get a host first after a blackout

## Problem

After a blackout no host is down, so no takeover starts. Maintenance found the cells, at 300 to 480 campaigns per second and board, [in any order](core-changes-check.md#open).
A pump's `stop` waited behind every cell with a daily schedule, because a header only said that its cell had timers.

## Options

| Option | Verdict |
| --- | --- |
| Queue all of a restarted node's cells with timers as takeovers | By reasoning: a board's CPU allows a few hundred elections per second when all boards hold them, so only the order can help. A single rebooted board would also ask about all its former cells at once. |
| Store the next due time in the header | By reasoning: four more bytes in every `Accept` and log record of such a cell, and in every packed replica. |
| Read each value at the start | By calculation: 13 s for 20,000 cells on a card. |
| **One more status** | Chosen. `DeferrableTimers` needs no byte: a batch had an unused combination of bits, and so had a packed replica. |

A timer is deferrable if it repeats, or if its delay is at least an hour, and it has not failed. That depends only on the value, so no status changes while time passes.
A restarted node queues its own cells with the status `PendingWork` as takeovers, until each has a host. Those of a failed peer also go first now. Cells of earlier releases have that status until their next host has read them.

## Results

In the scripted cluster, one node hosts all cells, and elections take no CPU time:

| Cells | Before | Now |
| --- | --- | --- |
| 2,500 with a due one-shot timer | Over 5 s | Under 5 s |
| 20 such cells among 2,500 with distant or periodic timers | In any order | All within 1 s of their majority, when under a quarter of the cells have a host |

The simulator had seven boards with a board's CPU, each with 1,500 such cells, ten due pumps and 33 calls/s. One run each:

| The other cells' timers | Last `stop` after the restart: before; now | Longest call: before; now |
| --- | --- | --- |
| Periodic | 10.5; 0.7 s | 0.36; 0.36 s |
| One-shot, of 30 minutes, and so urgent too | 10.5; 2.0 s | 0.19; 0.28 s, and one error in 2,788 |

So the simulated elections are cheaper than I had assumed, and queueing the deferrable cells too would probably help them. It was not tried, because waking 100,000 replicas that fast may exceed a board's memory.

No run on boards had that many timers. Due repeating timers still wait in any order (`known_issue_due_repeating_timers_wait`), and thousands of short one-shot timers, such as watchdogs, compete with a `stop`.
