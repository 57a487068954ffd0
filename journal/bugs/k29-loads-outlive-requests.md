# K29: work for requests that had ended kept a swarm overloaded

## Status

Partly fixed. The cause that was traced is fixed, and so is the [wait for a PUBACK](k29-starved-connections.md). The two largest cases did not recur, so they may have another.

## Found by

The [large runs](../large-runs.md) and the [independent check](../independent-check.md).

## Symptom

With 2,000 cells per board, messages stayed open for up to a minute after the load, and a run of 80 boards had not recovered after 270 s. One MQTT client of a saturated hot cell had no acknowledgement for 64 s.

## Cause

On a faster VM, fe338ba passed the run of 80 boards. So we took `company` on 24 boards with less CPU per board, and traced each request that took over 2 s.

Nearly all had waited at their host, for the cell's value. The queue of loads was no part of the queue delay, so admission saw no congestion, and its window grew above 500.
At 0.1 core, a load then waited for up to 10 s. Its request had expired by then, but the load still ran, and a tenth of the calls ended as `unavailable`.
Beyond 1,024 loads, the commit thread blocks on that queue. Syncs took up to 3.9 s, the disk counted as stalled, and the node gave up its cells.

A board that returned under load did the same with its catch-up: each offer of a snapshot loaded the old value, up to 2,000 at a time.

## Fix

- At most 32 hosts load at a time. The others wait in the scheduler, and start no load if their requests have expired.
- That wait counts as queue delay, so the excess is refused as `overloaded`.
- A due timer, and the first request after a takeover, go first.
- A replica ignores an offer that no commit needs while 32 loads are pending. The host repeats it.

Each entry is one run of 24 new boards, with four such runs at a time on a 32-core VM. The last column has errors and messages/s from 5 s after the strip loss. The boards are offered 9,600/s, which is at or above their capacity.

| Cores per board | Worst failover: before; after | Errors, and rate: before; after |
| --- | --- | --- |
| 0.15 | 12.7; 6.8 s | 55 and 9,497; 25,149 and 8,340 |
| 0.12 | 29.3; 8.7 s | 24,873 and 8,614; 67,129 and 6,214 |
| 0.10 | 31.8; 10.0 s | 57,395 and 7,362; 82,553 and 5,412 |

Those runs lack the limit on offers. The final code took 7.3, 7.1 and 7.0 s at 0.12 core, with about 7,850/s, and 6.4 s at 0.15. In each of the three, verification began within 3 s of the end of the load, and passed.
With only three runs at a time, fe338ba had taken 2.5 s at 0.2 core, 3.8 s at 0.15 and 10.0 s at 0.12, so only runs of one row are comparable.

| Other attempt | Result |
| --- | --- |
| Only counting the age of the oldest load as queue delay | 8.3 s instead of 31.2 s, on reused disks. It bounds nothing, and has no priorities. |
| Ignoring the first 300 ms of the wait | 7.3 s at 0.15 core and 9.7 s at 0.12, so no gain |
| Comparing on 80 boards with reused disks, at 0.14 core | 6.3 s and 32,079/s before; 8.3 s and 17,166/s in the next run, with the fix. Loads became abruptly slower in that run, and we suspect the merge of snapshots. It was not repeated on new disks. |

A saturated hot cell with 400 senders showed no starved client in 30 s; see [K37](k37-hot-cell-backlog.md).

## Cost

A board whose loads cannot keep up answered 12 to 28% fewer messages, and refuses calls that it would have answered after seconds. Probably that is because cached cells no longer displace the others.
A returning board catches up no faster than it loads. The final code was not run at the usual 0.2 core.

## Test

`calls_beyond_the_rate_of_loads_are_refused_and_leave_no_backlog` and `catch_up_of_a_returning_node_queues_few_loads` (scripted).
