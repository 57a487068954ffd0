# One scheduler

## Problem

Overload control had grown one mechanism per failed benchmark ([overload.md](overload.md), [congestion.md](congestion.md),
[backlog.md](backlog.md)). None was fair, and failover was a side effect of the requests that overload refused. With 0.2 core per node
and twice the capacity offered, a failover took 17 to 21 s. `docs/flow-control.md` describes the replacement.

## Counts

| | efe3526 | Now |
| --- | --- | --- |
| Signals that admit or refuse work | 4: saturated, congested, overloaded, the pacer's latency | 1 delay, with two thresholds |
| Other load signals | 3: two round-trip measures that scale timeouts, and the socket's saturation | The same 3 |
| Queues before the host | 4: channel, admission, flow, replica | 3: channel, flow, replica |
| Types of rate bucket in the node, outside the engine | 3 | 1 |
| Constants in the replaced and the replacing files | 30 | 38 |
| Their lines, without unit tests | 598 | 1,336 |

The goal was fewer of each, and it is **missed for constants and lines**. The new files also do what the old ones did not: classes, fairness
among cells and senders, shares of memory, and the connection's window. The old count is `admission.rs`, `overload.rs`, `requests.rs`, `flow_control.rs`,
`backlog_pacer.rs`, `retry_budget.rs` and the client's `throttle.rs`. The new one is `scheduler/`, `ingress/{admission,flow,window}.rs`, `host/intake.rs`,
`connection_window.rs` and `scheduling.rs`. Host balancing, the thread's pause, the retry budget and `declines_new_cell` remain, because earlier measurements defend them.

## On real processes

The site testbed with 10 boards of 0.2 core, 1,600 cells, and the loss of one board after 8 s. Dev profile, one run each, on 8 cores shared with
builds (load average 10 to 30). Goodput is the typical rate before the fault, and then the worst second of the run. Failover is the worst first answer.

Binary protocol through any node. The highest goodput seen was about 17,000/s.

| Design | Offered per second | Goodput | Worst second | Failover |
| --- | --- | --- | --- | --- |
| Refuse at the admission point only (3024df3) | 30,000 | 16,500 | 1,244 | 2.5 s |
| The same | 100,000 | 450 | 230 | 15.8 s |
| Refuse at the connection too; proportional window; the changes below | 50,000 | 16,500 | 5,122 | 2.8 s |
| The same | 100,000 | 13,000 | 2,300 | 4.6 s |

In the second row a node spent its whole quota on 12,000 refusals per second, about 15 µs each, and the window fell to its minimum because the delay
did not respond to it. The changes of the third row were not measured separately.

MQTT to TypeScript cells, 15,000 per second offered. Each row adds to the one above.

| Design | Goodput | After the fault | Failover |
| --- | --- | --- | --- |
| Publishes join the backlog after a stall | 5,100 | 4,800 | 1.0 s |
| They stay out of it, and a repeated publish passes its successors | 7,700 | 6,300 | 2.0 s |
| Only the first publish of a chain is retransmitted | 9,100 | 8,000 | 1.9 s |

## In the simulator

`cargo test --workspace --test simulation overload:: -- --show-output`: 10 nodes with estimated CPU costs, and a peak of 3,409 messages/s.

| Offered | Goodput | 5 s after a strip loss, of 2,727 | Failover | 5 s after a heal | First answer after the heal |
| --- | --- | --- | --- | --- | --- |
| 11,100/s | 3,403 | 2,825 | 1.4 s | 3,047 | 2.4 s |
| 37,000/s | 3,021 | 2,546 | 2.1 s | 2,896 | 1.3 s |

The test requires 80% of the peak, less the CPU share of the refusals, which is 13% in the second row. Its first draft had no such allowance,
and sent each probe once. A probe that shares its sender with the flood can be refused, so it is now repeated each second, as a client would do.

What these tests found:

- Searches were charged to the retry budget without a bound, so a partition left a debt that blocked every retry for seconds after the heal.
- The head of a long backlog is always near its deadline. Hosts ran 2,900 requests per second, of which about 1,100 were answered in time.
- A new flow had no limit, so each stall of a flooded cell ended in a burst that caused the next. The balancer also kept handing that cell over.
- With two counters per key, 2 of 40 quiet cells collided with flooded ones in the usage sketch and were refused every time. It now has four.

Wrong guesses: promoting a request after 500 ms of waiting did not help those two cells, and would have promoted every MQTT publish too. And much of the collapse
after a heal, including part of the second figure above, was the simulator's: it reserved the receiver's link at future send times, and so dropped other senders' datagrams.

## Large writes

A receiver admitted whichever deferred sender retried first. With 200 senders of 64 KiB at about the link's rate, the worst latency was 13.7 s at a median
of 2.4 s. Admitting any of the 17 longest waiting senders gave 9.2 s. Admitting by position, with a tolerance that grows for shorter messages, gives 3.9 s at a median of 3.1 s.

## Memory

The ceilings of all buffers added up to about twice 64 MiB. A static division would have had to shrink limits that single items need, such as the 7 MiB
export of a cell. So only four parts are fixed, and the node measures the rest. No test drives a real node into pressure yet.

## From a window per connection to a gate

The connection's window counted the requests that waited for failed hosts, so four paused nodes of ten closed it for every cell.
The first plan was to delete it. On 10 boards that were offered 120,000 messages/s over the binary protocol, one run each:

| Design | Goodput before a strip loss | After it |
| --- | --- | --- |
| Refuse only at the admission point | 860 to 2,830/s | About 500/s |
| A gate that passes as many requests as the admission queue has room for | 9,200 to 11,300/s | About 8,200/s |

So something must refuse before parsing. The gate keeps no window: each iteration of the event loop tells it the room in the queue. Requests that wait for a stalled
cell are not in that queue, and are limited to a quarter of the request memory.

Large payloads: the pool admitted any amount while one byte was free. Checking the real amount is not enough, because equal payloads can still fill the pool
to the last kilobyte. An amount now needs four times its size.

Connections were not charged at all. Measured with 400 of each kind, in KiB without and with TLS: idle HTTP 14 and 22, an unfinished head of 16 kB 25 and 33,
an event stream 17 and 21, the binary protocol 6 and 12. The default limit of 2,560 thus allowed 82 MiB without a token. Refusing only under measured pressure
would be too late, since a client can connect first and fill the buffers afterwards.

## What a test of every second found

The test on real processes (7 nodes of 0.1 core, two of which fail) now offers three times the measured capacity. Its goodput collapsed for several reasons.
Each row is one run on a 32-core VM, unless it says otherwise, and other speed work was merged in between.

| Cause | Change | Worst second, before and after |
| --- | --- | --- |
| [Value loads](unreachable-peers.md#takeovers-made-disks-count-as-stalled) | One pass over the log | Binary: 482 and 1,858 |
| Retries through other nodes looked quiet to the gate, and passed without a bound | Three bounded limits | Binary: 2,338 and 3,241 |
| The generator repeated 6,000 unknown outcomes ten times a second, which exceeded the offered rate | It backs off. The test also sends through any node. | Binary: 1,952 of a capacity of 14,547, and 4,106 of 10,524 |
| Under uniform load every cell is above its share, so hosts gave each stream one credit | Streams are left to the window | MQTT on 10 boards, typical second: 5,500 and 9,000 to 16,000 |
| A script run was deferred while any other was, so a busy node never batched again | The worker drains after 16 fast runs | MQTT, on 8 cores: 1,480 and 4,404 |

Wrong guesses: the growth of the senders' entries was blamed for the binary collapse, but storing replies in blocks changed nothing (1,903).
Exempting all calls from the hosts' limits, and not only streams, slowed the simulated recovery from a partition: 2,145/s in its fourth second, against 2,717.

A strip loss on 10 boards (`overload-strip-loss.toml` and `device-overload-strip-loss.toml` with `scale_factor=0.5`, 8 cores of a 32-core VM). The shares are of
nine tenths of the mean before the fault. The first two runs are from before the last two changes to hosts and scripts.

| Protocol | Offered per second | Goodput before | Mean after; worst second | Worst failover |
| --- | --- | --- | --- | --- |
| Binary | 60,000 | 14,600 | 62%; 50% | 1.26 s |
| Binary | 60,000 | 14,400 | 59%; 44% | 1.40 s |
| Binary | 156,000 | 10,400 | 79%; 74% | 1.66 s |
| MQTT | 48,000 | 9,300 | 96%; 80% | 1.68 s |
| MQTT | 48,000 | 9,900 | 100%; 74% | 1.27 s |
| MQTT | 160,000 | 11,500 | 91%; 75% | 1.50 s |

Still missed: 80% in every second. The lowest binary seconds coincide with checkpoints. The gate's three limits may also favor retries over direct calls;
the one run with a single limit kept about 90% on average. Neither cause was isolated.

## Not solved in 0.3.0

- On the binary path, goodput falls to between 15 and 30% for about 4 s after a board fails, so the testbed's overload check fails. The cause is unknown.
- After an MQTT overload, the last publishes of some connections still take about 10 s to drain, on nodes with idle CPU.
- During a swarm-wide overload, quiet cells are answered in up to 0.9 s, not 250 ms.
- The simulator still has its own retries instead of the client's.
