# Comparing with etcd and NATS

## Problem

A key-value store does not run actors, so the comparison needs an application tier, and its design
decides the result. The aim was the strongest tier that still acknowledges only durable writes.

## The owner

An owner inside the load generator would cross no link, so a hot entity would measure only the
generator. The owner is therefore a process on each leader's node, with a 25-byte pipelined protocol.
Everything else favours the peers: one 24-byte key per batch, no handler, no deduplication, no TLS,
uncounted CPU, NATS reads without a quorum, and compressed NATS routes on boards. In failover runs the
owner talks to a surviving member and retries every 120 ms. Election timeouts are the peers' defaults.

## Sharding

Held messages/s with uniform load; one run with 1 s steps, beside other runs.

| Groups | 1 | 3 | 5 | 15 |
| --- | --- | --- | --- | --- |
| etcd, loopback | **18,221** | | 6,169 | |
| etcd, 5 boards | 2,828 | | **3,830** | |
| etcd, 15 boards | | **7,135** | | 1,708 |
| NATS, loopback | 1,242 | | 1,354 | **2,709** |
| NATS, 5 boards | 958 | | 2,709 | |

NATS gets 15 streams everywhere. On 5 boards, 5 and 15 streams later held the same rate.

## A mistake: several comparisons on one disk

To save time, four to six comparisons ran at once, on separate cores of one VM. They shared its disk,
and systems that sync often lost most: etcd held 60/s on `boards-5/large`, and NATS ranged from 403 to
2,709/s on one scenario. Those runs inflate our ratio, so each documented scenario ran alone on
its own VM. The concurrent runs, in held messages/s:

| Scenario | cellswarm | etcd | NATS |
| --- | --- | --- | --- |
| `loopback/uniform` | 41,499; 36,441; 41,499 | 12,884; 14,672; 12,338 | 2,378; 958; 2,709 |
| `loopback/zipf` | 45,255; 45,255; 41,499 | 17,448; 19,870; 24,675 | 403; 738; 2,709 |
| `loopback/reads` | 86,672; 86,672; 117,377 | 28,100; 25,768; 30,643 | 10,834; 3,830; 10,834 |
| `loopback/large` | 32,000; 32,000; 32,000 | 10,834; 10,375; 10,834 | 420; 1,477; 459 |
| `loopback/hot` | 43,336; 41,499; 45,255 | 430,539; 449,601; 449,601 | 430,539 (all three) |
| `boards-5/uniform` | 13,454; 12,884; 12,884 | 6,442; 6,727; 6,442 | 479; 569; 2,089 |
| `boards-5/zipf` | 13,454 (all three) | 8,000; 16,000; 8,000 | 677; 369; 677 |
| `boards-5/reads` | 45,255; 36,441; 45,255 | 25,768; 22,627; 30,643 | 8,354; 9,110; 8,000 |
| `boards-5/hot` | 5,657 (all three) | 47,258; 45,255; 45,255 | 49,351; 47,258; 49,351 |
| `boards-5/large` | 11,815; 11,815; 11,815 | 60; 60; 60 | 68; 185; 162 |
| `boards-15/uniform`, 15 groups | 28,541; 27,331; 26,172 | 688; 359; 688 | not finished |

The script itself runs one system at a time. roofline.md explains the ratios below 2.

## A second mistake: boards on four cores

At first the servers shared four cores in every scenario. Recording each step's busiest link showed that the peers on boards ran out of CPU with
their links 58% to 82% full, while ours were full. Real boards share no core, so those servers now use all. The owners also pause between
writes by the rule of our client protocol.

| Ratio to etcd on `boards-5` | Uniform | Zipf | Large |
| --- | --- | --- | --- |
| 4 cores, one run with steps of 1 or 2 s | 3.51 | 2.37 | 3.83 |
| 8 cores, three runs with 5 s steps (documented) | 1.91 | 1.18 | 1.61 |
| 32 cores, each run, with 2 s steps | 2.00, 2.08, 2.00 | 1.18, 1.24, 1.09 | not run |

With 8 cores we repeated the choice of groups on 15 boards, one run each. etcd now gets five for uniform writes, and otherwise three.

| Groups | 3 | 5 | 8 | 15 |
| --- | --- | --- | --- | --- |
| etcd, uniform | 7,451 | 11,491 | 12,000 | 5,746 |
| etcd, Zipf | 12,000 | 8,126 | 6,266 | |
| etcd, reads | 24,000 | 16,251 | | |
| NATS, uniform | 1,108 | 1,863 | | 2,873 |

More groups lose only for lack of CPU, so the ratios on 15 boards still flatter us. With a processor per board, we expect those of five boards.

## NATS does not always start

In 18 of about 400 starts of five servers on a loaded machine, stream creation kept answering "no suitable peers for placement". The debug logs of one such start
showed a server that received the leader's Raft messages, but whose own never arrived. We blamed the pool of routes, but 10 of those 18 failures had no pool.
The likely cause is a race in the start of the server's send queue, which we could not confirm or configure away.

The driver now restarts the servers if the streams do not exist after 10 s. The final runs needed that 3 times in 79 starts, and no run failed.

## Bounding the quick run

A fixed precision takes an unknown time, because an overloaded peer needs seconds to drain. `--quick` instead divides the rest of 360 s among the
remaining runs, and a search that has both bounds ends with its share. It took 365 and 366 s on 8 cores, and 372 and 387 s on 2.

## The device path

The MQTT listener of NATS acknowledges a publish once JetStream has stored it. With an idle consumer to keep the messages, five servers held 677/s.
Four such groups held 1,000/s, and fifteen collapsed. The driver now uses four, and keeps the messages by the stream's retention, so NATS delivers nothing.
That gained nothing: it holds 917/s.

All 15 ratios of throughput were at first lower with 0.4.0 than with 0.2.0, which ran on other VMs. The capped links make `boards-5` comparable:
our rate fell from 19,000 to 16,000 (uniform), 22,600 to 17,400 (Zipf) and 16,700 to 13,500 (hot). batch-encoding.md has the causes and the remedies,
and relay.md the hot cell.
