# Overload control

## Problem

At several times its capacity, a swarm should refuse the excess quickly and keep its goodput, with
admitted requests under 250 ms.

## Measurement

`measure_overload 1000 40000 40000`, an example of the node crate: 5 nodes in one process, 1,000
`kv` cells, open-loop load in phases of 4 s. `tc htb` on the loopback interface of a network
namespace caps what each node sends at 10 Mbit/s. There is no packet loss, and client traffic does
not cross the links. Dev profile, on an 8-core VM shared with other builds (load average about 30).
One run per design; the ranges cover its two or three phases at 40,000 messages/s.

| Design | Goodput per second | p50 | p99 | Failed per phase |
| --- | --- | --- | --- | --- |
| Refuse while a queue has stayed above 25 ms (commit 08dbe60) | 1,108 to 2,143 | 0.6 to 1.8 s | 4.6 to 5.0 s | about 9,500 |
| Plus a window: queue target 8 ms, wait 75 ms | 8,230 to 8,504 | 184 to 191 ms | 361 to 561 ms | 0 |
| Plus a window: queue target 4 ms, wait 30 ms (chosen) | 10,055 to 11,344 | 103 to 108 ms | 184 to 243 ms | 0 |

The two parameters of the last row changed together, along with other commits on the main branch,
so their separate gains are unknown. Both window runs verified every count; the first design was
still refusing reads after the load had ended.

## The wrong guess

A threshold on queue delay held both goodput and delay in a one-queue model, which remains as a
unit test. It collapsed on the real system. The likely cause: a request costs its ingress one small
message, and its host four larger ones a hop later. By the time a queue shows the delay, seconds of
work are admitted, and the protocol's retransmission timers multiply it.

A window bounds the admitted work directly. It shrinks while the node's own send queue is delayed,
and otherwise doubles every 25 ms, so a burst on a free link waits briefly and is not refused.
A remote `overloaded` does not shrink it, because one hot cell would then throttle all others.

The threshold remains for what the window cannot see: event-loop lag, the log backlog, and a host
that many lightly loaded nodes send to. Those thresholds are reasoned, not tuned.

## Overload of the CPU

On uncapped loopback (release profile, load average about 20), goodput held at 28,281/s of 40,000
offered and 25,502/s of 200,000, with no failure. But p99 was 609 ms and 2.4 s. The window did not yet
react to event-loop lag, and the load generator shared each node's thread.

## Lag and round trips

On a starved CPU, five nodes did not recover from a few seconds of load. The profile showed register
messages and polls, and under 1% in handlers. The likely cycle: round trips exceed the fixed timeouts, every
host looks failed, and the campaigns keep the round trips high. Two changes address it: the window also
shrinks on event-loop lag, and the protocol's timeouts grow with the median ping round trip, up to sixfold.

Five nodes and some busy loops shared one core, with 10,000 messages/s offered for 2 s. One run each, with the
switches `X_LAG_MS` and `X_BACKOFF` of commit 587f8e6. Each entry is the goodput and the duration of the whole run.

| | 8 busy loops | 20 busy loops |
| --- | --- | --- |
| Neither | not finished in 45 s | not finished in 45 s |
| Window on lag | 2,000/s, 12 s | 2,000/s, 15 s |
| Scaled timeouts | 7,100/s, 10 s | 1,300/s, 38 s |
| Both (chosen) | 5,900/s, 10 s | 2,600/s, 16 s |

The window also mistook a hot cell's batches for congestion. It now shrinks only if the send queue never
drains within an interval, and requests wait up to 100 ms. In the simulator's overload test, that rule
gives about 1,100/s against 860/s. Before the ingress had its retry budget, these changes together failed
that test, at about 300/s; the cause was not isolated.

## A slow handler

A host refused requests once its oldest had waited for 2 s. At five times the capacity, that had admitted 10 s of
work. From then on it ran only requests at the edge of their deadline, whose answers often came too late. The test of
fault 21 showed this as a falling goodput, and failed once when a second had none. The host now also refuses
a request if its queue's length times the mean duration of a run exceeds 2 s. Three runs each of the unchanged test:

| Goodput per second | In the first 5 s | In the eighth second |
| --- | --- | --- |
| Before | 223 to 424 | 119, 129, 152 |
| After | 299 to 425 | 405, 324, 425 |

## Refusals that fill the link

The binary protocol sends a repeated refusal in 3 bytes, but one of the two texts named its cell, and so took
about 100. Five boards that could answer 49,000 messages/s with 90% reads answered 9,100 to 16,700 when
offered 70,000 (291d200, three runs). All refusals now have one text. At 362add2, whose capacity is about 70,000, an offer of
110,000 gets 58,100 to 60,100 answers.

## Replies in memory

The independent check made a host use 107 MiB with 2,000 reads of a 200 KB value: replies that wait for their
confirmation were limited only by count. A cell now stops running at 256 KiB of them, and all cells at 4 MiB.
That first fix starved small cells for up to 4.9 s while 42 large ones were read, and a lower limit for replies above 1 KiB still starved
a cell with 2 KB replies for 6.5 s. A cell now leaves 16 times its recent reply length, up to 2 MiB, to the others.
That first fix starved small cells for up to 4.9 s while 42 large ones were read, so a cell with a recent large reply now stops at 2 MiB.

## Requests that fill the link

`overload.toml` offered 30 boards 125,000 messages/s, which became only 2.6 times their capacity. At 250,000/s the clients' requests
alone about fill each link, which no node can prevent. The Rust client now refuses a request itself while its node refuses more than half
of them. One run each, dev profile:

| Client | 8-core VMs | Goodput per second | Errors that were `overloaded` | Latency back after the end |
| --- | --- | --- | --- | --- |
| Sends everything | 10 | 24,200 to 39,700 | 41% | Not within 20 s |
| The same | 7 | 31,400 to 42,500 | 92% | 11 s |
| Throttles itself (chosen) | 10 | 31,100 to 46,700 | 98.9% | 1.25 s |

The Python and TypeScript clients have no such throttle.
