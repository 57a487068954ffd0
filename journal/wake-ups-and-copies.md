# Wake-ups, packets and early copies of requests

## Problem

Six waits for a wake-up are most of a request's latency, and a loss between ingress and host makes the slowest 1%. At the usual load, a board used 23% of its quota for 33 messages/s.

## Method

VMs differ by a factor of two, and change within minutes. So one build had all variants, and every node chose one from the wall clock, for 8 s in turn.
The first 2 s of each turn were discarded. All runs had 300 boards on 20 VMs, with cards, and a build without link-time optimization.

## What is sent

| Messages per request | Usual load | 204,000/s |
| --- | --- | --- |
| Requests and replies, singly or in bundles | 2.04 | 1.81 |
| `Accept`s and their batches | 3.62 | 0.79 |
| Votes | 3.57 | 0.77 |
| Pings and pongs | 1.13 | 0.08 |
| Gossip; clocks and calls between nodes; health probes | 0.19; 0.11; 0.03 | 0.01 each |
| Subscriptions; other messages of registers | 0.08; 0.08 | 0.03; 0.10 |
| Packets, with TCP | 11.0 | 4.0 |

So everything periodic is 3% of the messages at the usual load. A ping shares the packet of its request, and only the pong is a further one.

## The usual load

| Variant | Wake-ups per second | % of the quota | Packets | Late, % | p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| Pause of 10 ms, which a sync ends | 116 | 23.4 | 11.0 | 0.75 | 75; 195 |
| A copy with the second ping (kept) | 119 | 23.3 | Not counted | 0.77 | 74; 187 |
| Also a copy of the slowest tenth | 118 | 23.2 | 11.0 | 0.78 | 74; 180 |
| With that, a sync does not end the pause | 107 | 22.6 | 10.9 | 0.70 | 78; 180 |
| Pause of 15 ms, which a sync ends | 84 | 20.9 | 10.7 | 0.77 | 84; 193 |
| Pause of 20 ms, which it does not | 55 | 18.7 | 10.0 | 0.91 | 105; 223 |
| Pause of 10 ms, and `TCP_QUICKACK` off before each read | 117 | 23.6 | 10.9 | 0.76 | 75; 183 |

**A wake-up costs about 150 µs, whatever it does,** so they are a third of the CPU, and packets about a fifth. The late messages are publishes that the device lost and repeated after 200 ms, which no node can shorten.
The pong stays: it shows the loss of a request after 30 ms, and a failed host 0.17 s sooner.

## 204,000/s

Lateness followed the VMs more than any variant, so only the costs can be compared. Each group is one run.

| Variant | µs per message | Packets | p50, ms |
| --- | --- | --- | --- |
| A copy of the slowest tenth, pause of 15 ms | 234 | 3.97 | |
| `TCP_QUICKACK` off | 232 | 3.90 | |
| Also, a PUBACK waits for the next publish until its own is 130 ms old | 233 | 3.86 | |
| Pause of 22 ms | 224 | 3.89 | |
| | | | |
| Pause of 15 ms, no early copy | 234 | 3.79 | 127 |
| Pause of 10 ms, no early copy | 256 | 4.10 | 119 |
| Pause of 15 ms, a copy of the slowest tenth | 237 | 3.85 | 130 |
| With that, a sync ends the pause after 8 ms | 249 | 4.00 | 124 |
| With that, a pause of 8 to 20 ms by the node's utilization | 255 | 4.06 | 130 |

- **Pure TCP acknowledgements are not worth removing.** Linux acknowledges every second small segment whatever the socket's mode, and the option saved 0.07 packets of the expected 0.3.
- **A copy of the slowest tenth gained nothing:** 7.5 against 6.8% late, 6.3 against 5.8, and 18.2 against 16.0. Where latency is low, the usual timeout is early enough; where it is high, the copy is too late.

## 180,000/s, with CPU to spare

The boards used 70 to 79% of their quota. The turns lasted 4 s, and each variant had nine.

| Variant | Late, %: mean; median turn | p50, ms | % of the quota |
| --- | --- | --- | --- |
| Pause of 15 ms | 0.79; 0.51 | 97 | 70 |
| The first timeout is not scaled by the pings' round trip | 0.77; 0.48 | 96 | 71 |
| It also has 1.5 deviations instead of 3 | 0.67; 0.44 | 97 | 71 |
| Unscaled, and the window never shrinks | 0.71; 0.35 | 96 | 74 |
| Pause of 10 ms | 0.32; 0.31 | 82 | 76 |
| Pause of 10 ms, 1.5 deviations | 0.52; 0.34 | 85 | 79 |

## Decision

A busy node pauses for 10 ms while its event loop's utilization is under a quarter, and for 15 ms from 35% on. The timeouts and the window stay as they were.

At the usual load the pause stays at 10 ms. In one run of 70 s each, 15 ms lowered the CPU from 23 to 21% of the quota, but 0.82% were late instead of 0.76%, where 0.8% is the limit.
Of the relay commands, 0.83 and 0.66% arrived 150 to 250 ms after the device's publish, and another 0.67% later. The latter are as many as the devices repeat after 200 ms. So from a reading's arrival
at its ingress the p99 is under 150 ms. That is an inference, because no trace follows a command.

## Does a slow host hold back messages for healthy ones?

Not their execution. In two runs at 204,000/s with slow VMs, an ingress's window was full in 0.2 to 2.2% of its intervals, and a third of its hosts were congested in at most 0.3%.
But we sent PUBACKs in the order of the publishes, which [MQTT does not require](acknowledgement-order.md), so they waited for up to 1 s behind a slow one. A device has 5.6 cells. While the 5% of the boards on one VM were slow, 10 to 16% of the
messages of the devices on every other VM were late. One saturated host among 300 therefore makes up to 2% late, and only [moving its cells](host-balancing.md) helps.
