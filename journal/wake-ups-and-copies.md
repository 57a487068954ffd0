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
