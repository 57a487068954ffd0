# Batched wake-ups, and late messages at the usual load

## Problem

A board spent 520 µs per message at 400 messages/s, more than its quota allows, and over half of its quota at the usual 33/s.
The profile was flat: each packet wakes the thread with cold caches. Yet over 1% of the messages were already late at the usual
load, so a longer pause had to be paid for elsewhere.

Each row below is one run of the site testbed on 8 cores of a 32-core VM, without link-time optimization. Other runs shared the VM, and
one binary measured both 339 and 477 µs per message. So compare CPU only within a group, and ignore differences under 10%.

## The pause

The pause is the interval between syncs, times the further records in a sync, over 32. It is at most 10 ms and at most one sync's duration,
and there is none if a sync takes under 5 ms. So a sequential client and an SSD get none. It counts from the start of the wake-up, so a saturated
node never sleeps. A sync, a loaded value or a finished run ends it. Two changes came with it, and were not measured alone:

- The loop runs after the connections that the same wake-up woke, so it runs once and not twice.
- Work that is due at once used to wait for a timer, which rounds up to 1 ms and lets the thread pause. The loop now continues.

`device-path` on 24 boards at 400/s each, through a strip loss:

| Group | Design | CPU per message | Packets | Late before; after the fault |
| --- | --- | --- | --- | --- |
| No neighbors | Always 3 ms, with the old loop and TCP timeout | 546 µs | 6.4 | 34%; 48% |
| | Up to 10 ms | 489 µs | 5.5 | 22%; 13% |
| Neighbors | Up to 10 ms | 477 µs | 4.1 | 10%; 12% |
| | A sync also ends it (chosen, to shorten the commit wait) | 484 µs | 4.1 | 16%; 17% |
| | The same with 20 ms | 455 µs | 3.8 | 11%; 47% |
| Also batched script runs | The chosen design | 342 µs | 4.4 | 0.11%; 0.12% |
| | With 256 blocks per size in glibc's thread cache (2 MiB more; not adopted) | 337 µs | 4.4 | 0.12%; 0.10% |
| | The chosen design at 520/s | 298 µs | 3.9 | 0.97%; 0.06% |
| | The chosen design at 670/s | 269 µs | 3.4 | 2.24%; 0.34% |

The first rule scaled the pause by the records per sync alone. It gave about 4 ms at the usual load, and 39% of the quota.

## The usual load

`device-site` on 36 boards. The timeout is the node's minimum for a TCP retransmission.

| Group | Pause | Timeout | Wear budget | Late | p50 | Share of the quota |
| --- | --- | --- | --- | --- | --- | --- |
| With keep-alives, 25 s | None | 200 ms | 3.5 GB | 1.22% | 57 ms | 46% |
| | About 4 ms | 50 ms | 3.5 GB | 0.76% | 68 ms | 39% |
| | 10 ms | 50 ms | 3.5 GB | 0.89% | 80 ms | 28% |
| Without them, 25 s | 10 ms | 50 ms | 3.5 GB | 0.98% | 79 ms | 21% |
| Without them, 45 s | 10 ms (chosen) | 50 ms | 7 GB | 0.75% | 61 ms | 23% |
| | 10 ms | 50 ms | 10 GB | 0.77% | 54 ms | 24% |
| | 6 ms | 50 ms | 7 GB | 0.72% | 51 ms | 28% |

The final rule, over 120 s: 0.67% late, a p50 of 59 ms, 25% of the quota and 9.2 GB a day. 0.95% of the relay commands were late.

With 7 GB a node wrote 8.9 GB a day in 45 s, and with 10 GB 11.2. A run of 45 s may contain no checkpoint; flash-wear.md suggests about 11 GB
in the long run. That gives up the goal of 8 GB for a margin on the required 1%.

The goal of 0.5% is missed. About 1% of the *device's* packets are lost, it repeats them after 200 ms, and no node can shorten that. We guessed that
the node's delayed acknowledgements lengthen that timeout, but limiting them to 20 ms changed nothing (1.01% against 0.98%).

## A sequential client

One HTTP connection to five nodes on the VM's disk, nine alternating runs of 3,000 calls: the median call took 1.71 to 2.38 ms (median 1.84) with the
release build of 0.3.0, and 1.66 to 2.16 ms (median 1.97) with this build. The spread hides any difference of that size.

## What remains

At 400/s the kernel has 40% of the samples, a third of that in `sendmmsg`, which includes the emulated switch. In a profile before script runs were batched,
MQTT had under 4%, tokio under 3% and the protocol 10%, and none of their functions had over 0.7%. So MQTT parsing was left as it is.

On a hot cell's host, about half of the kernel's time goes to the exchanges with the script process. Running the testbed under `SCHED_BATCH`, so that
neither preempts the other, moved their context switches only from 11.9% to 11.0% of the samples, and was not adopted.

## Late relay commands

With QoS 0 devices on 300 boards, 1.07% of the commands were late. Two causes were found.

- The node set its minimum TCP timeout after `accept`. Linux had by then derived the timeout from the handshake, and lowers it only with each acknowledged packet:
  `TCP_INFO` showed 204, 204, 164, 136, 116 and 100 ms. A node sends such a device few packets. Set on the listening socket, the timeout is 56 ms from the start.
- A lost publish arrives after about 205 ms, and the commit then waited up to 40 ms for the wear budget. A commit with an event now borrows the next commit's tokens.
  Each replica finds the event in the delta itself, so no message changed.

| `device-qos-0` on 48 boards, one run each (switches in 42fb535) | Late commands | GB a day |
| --- | --- | --- |
| Neither | 25 of 3,983: 0.63% | 9.03 |
| The listening socket | 9 of 2,040: 0.44% | |
| Early commits | 6 of 1,952: 0.31% | |
| Both | 7 of 3,906: 0.18% | 9.11 |

On `device-site`, 0.13% of the commands were late, and 0.67% of the readings. A node cannot tell a repeated publish from a new one, so readings gain nothing, and their goal of 0.5% is still missed.
