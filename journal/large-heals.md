# Heals and blackouts on 300 boards

## Problem

A cell must answer within 5 s of regaining its majority. That held on 120 boards. On 300, the last cell took 7.3 to 9.7 s after a three-way partition, and 5.8 to 8.6 s
during a blackout. The profile was flat, so we counted each message type per second in a temporary build, and later traced every slow request at its ingress.

All runs here are of `site`, `device-site` and `three-way-partition` or `blackout`, on ten 8-core VMs, without LTO and with those counters. The VMs differ in speed by up
to two times, and the slower ones have no idle time for 3 s after a heal. Two runs of one build differ by about a second in their worst time.

## What the messages were

In the five seconds after the heal, a node sent 20,400 messages, against 1,800 in service. It had about 500 waiting requests, and 93 first requests arrived.

| Messages per node | Before | At fc404d9 | Cause | Change |
| --- | --- | --- | --- | --- |
| Pings | 1,630 | 720 | A late request pinged its destination every 30 ms. With 300 peers, hardly any two requests share one, which is why this grows with the swarm. | The interval follows the round trip. |
| Pre-votes | 2,020 | 650 | The ingress preferred replicas that gossip showed as alive, so it chose followers. Each request then cost a declined pre-vote of 16 messages. | It chooses by rank among those that answer. A follower first asks only a host that has just answered it. |
| Relayed requests | 575 | 115 | The same | |
| `Pending` replies, one per needless copy | 455 | 70 | The whole backlog left at once. | 32 suspended requests are in flight at a time. |
| Subscription frames | 3,070 | 1,020 | Each subscription registers at five replicas. Each returning link was also reported as unreachable. | Frames for followers are paced, and so merge. |
| Gossip, in KB | 270 | 125 | Every member refutes its failure. Nine records fit a packet, so nodes pulled whole tables for 5 s. | A short form for a return |
| Scans of a session shard, in the worst second | 8.5 | Under 3 | Every node scanned the shard of each connection that it had closed. | It reads those records singly. |

Handshakes were 14 per node, and placement was never rebuilt, so both of those suspects were wrong.

## Steps

Each row is one run of the partition, and adds to the rows above unless it says otherwise. The changes within a row were not timed separately.

| Change | Median | p99 | Worst |
| --- | --- | --- | --- |
| None | 3.67 s | 5.95 s | 7.32 s |
| Pings, gossip, paced frames and single reads | 2.31 s | 3.34 s | 3.99 s |
| Routing by rank, asking only the host, and refilling the send buffer | 2.44 s | 3.20 s | 4.12 s |
| Not kept: subscriptions' reads in the window, and each cell as the sender of its anonymous requests | 2.34 s | 3.40 s | 4.37 s |
| A `Join` at a down member's first packet, abandoned session claims, one hand-over back | 2.43 s | 3.40 s | 4.73 s |
| 32 resumed requests at a time | 2.26 s | 3.80 s | 4.75 s |
| Deferred catch-ups, relaying to a known successor, and anonymous requests as 32 senders | 1.75 s | 2.60 s | 3.56 s |

The middle rows removed messages and gained no time. We kept them for what they removed.

A node at its CPU quota held replies for up to 4 s in its send queue, on a link that was three quarters idle. The socket's buffer holds about 40 small packets, and was filled once
per iteration of the event loop. Filling it also between received batches cut the mean send delay in the worst second from 160 to 16 ms.

Requests without a message ID counted as one sender, which therefore had the highest usage. They waited for 2.4 s behind the backlog of every device.

In the gossip simulator, 300 nodes heal with 243 KB per node using full records, and 98 KB using the short form. With the old queue of 128 changes, one of 12 seeds took 6.85 s. With 512, all took at most 1.3 s.

Starting a handshake as soon as a peer resets a session would save one ping interval. It failed two tests of the transport, on replayed packets and on refused payloads, so it is gone.

## The last few cells

With all of that, three runs still failed, for four cells in all.

| Run | Trace | Change |
| --- | --- | --- |
| Blackout, 5.69 s | The call waited 4.4 s at admission on a saturated board, while its cell had had a host for 3.8 s. We infer that it was behind suspended publishes to that cell. | A call is the next probe of a stalled cell. Eight resumed requests may exceed the window. Subscriptions' reads resume after quiet cells' calls. |
| Partition, 5.33 s | Two first attempts of one machine timed out together, and no ingress held them for long. We infer a TCP backoff on a new connection. | A client with one node hedges over a newer connection to it. |
| Both, 3 to 4.6 s | After a `Pending` reply under congestion, the next copy followed up to 2.4 s later, and was answered at once. | At most 0.8 s |
| Blackout, 5.45 s | The same as in the first row, so that change was not enough. The cell was a busy one, which probably ranked last. | A cell's only waiting call is sent after 0.5 s, if at most a window of calls waits. |

These are all complete runs from then on.

| Scenario | Commit | Median | p99 | Worst |
| --- | --- | --- | --- | --- |
| Partition | 5ca978a | 1.97, 1.63 and 1.95 s | 2.92, 2.77 and 3.58 s | 4.02, 3.65 and 4.80 s |
| Partition | 8f151d7 | 1.30 s | 1.93 s | 3.23 s |
| Blackout | 8f151d7 | 0.99, 0.96 and 0.95 s | 2.15, 2.22 and 2.11 s | 4.62, 3.78 and 3.64 s |
| Its strip loss | 8f151d7 | 1.77, 1.41 and 1.12 s | 3.00, 2.85 and 2.80 s | 4.23, 3.35 and 3.79 s |

The margin is small. In the run with 4.62 s, calls still waited 2.4 s at the admission of one early board, were refused, and waited again. More than a window of them were
probably waiting. That is not fixed. The 4.80 s were on a VM without idle time, whose own median was 3.4 s.

A board that starts during a blackout is at its quota for its first second, which is about the median there.

## A heal under overload

In the simulator's `fault_28`, goodput had counted from 3 s after a heal, because 2 s failed. It now counts from 2 s. One seed proved little, so we ran many.

| Design | Failed runs | Worst failover | Worst second, as a multiple of its floor |
| --- | --- | --- | --- |
| Suspended requests resume in order of arrival | 13 of 48 | 4.65 s | 0.81 |
| Least used cells first, together with later changes to [load shedding](load-shedding.md) | 0 of 80 | 4.34 s | 1.03 |
| Among equals the newest cell; snapshot offers repeat more slowly under load; catch-ups also wait in small swarms | 0 of 120 | 2.79 s | 1.12 |

Before the last step, a node sent 5.6 snapshots per cell that it took over, for at most four followers. Failing the suspended requests that were within 0.8 s of their deadline gained nothing.

## The failover check

The site testbed had skipped flooded cells, and cells that lose a regained majority again within 5 s. It now requests both, which adds 3,803 cells to the blackout.

- A cell that loses its majority before it answers has only the time without one subtracted. Its periods with a majority add up, which is stricter than the promise.
- A cell may be late only if it belongs to a uniform flood that completed under 95% of its messages, because each such cell is above its fair share. It must still answer.

The verdict counts both cases.
