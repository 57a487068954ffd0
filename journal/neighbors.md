# Followers from a few neighbors

## Problem

With rendezvous hashing for every replica, a node of a 300-board site replicates to 270 peers. Hardly any
two messages share a packet, and half of a node's CPU time was in the kernel. With six peers, the accepts
and votes of one wake-up fit six packets.

## The graph

The cell's name picks the host among all members, and the followers among the host's neighbors.

| Option | Verdict |
| --- | --- |
| Fixed groups of seven | By reasoning: one removal starts a chain of members that change groups, and each moves all of its data. |
| The next members on a hash ring that fit the caps | By reasoning: it is not symmetric, so some members follow far more hosts than others. |
| A greedy matching on pair hashes | By reasoning: 500,000 hashes at 1,000 members, and a follower that takes over shares no neighbor with the failed host. |
| A greedy matching by distance on a hash ring | Chosen. Close members form clusters, so a strip loss adds one peer. |

A member and all of its neighbors fit the domain caps together, so any four of them are valid followers.
Where too few fit, the cell continues with all members. A heavy member has several vertices on the ring;
a light one declines a share of its neighbors' cells.

The greedy matching alone left some members with three neighbors. On 24 members the highest replica load
was 1.23 times the mean. A second pass splits a nearby edge for each two missing ends. That gives 1.02,
and raises the replicas that one removal moves at 300 members from 3,313 to 4,904.

Two attempts to bound the search failed. Looking only 96 positions ahead left members without neighbors:
five strips gave 18 peers instead of 4. With no bound, 1,000 members in uneven strips took 110 ms.
The search now ends after 48 candidates that have room but do not fit.

`cargo test -p cellswarm-membership measure_neighbors -- --ignored --nocapture`, with 50,000 cells. Each
entry gives all members, then neighbors. The graph takes 1 ms to build at 300 members, and 2 to 6 ms at
1,000, in the test profile.

| | 300, strips of 25 | 1,000 | 300, one strip of 200 |
| --- | --- | --- | --- |
| Peers | 271; 6 | 328; 6 | 266; 99 |
| Peers with 25 boards down | 246; 7.0 | 325; 6.2 | 244; 82 |
| Highest replica load / mean | 1.12; 1.10 | 1.20; 1.23 | 1.90; 2.00 |
| Most hosted cells with 25 down / earlier mean | 1.31; 1.40 | 1.48; 1.56 | 1.31; 1.42 |
| Replicas moved when one member leaves | 830; 4,904 | 219; 1,419 | 1,391; 3,337 |
| When 25 leave | 21,016; 56,999 | 6,223; 18,102 | 37,612; 55,081 |
| When 25 join | 19,604; 53,897 | 6,103; 18,535 | 11,158; 28,380 |
| Cells without a majority at a random 5% down, mean | 48; 39 | 55; 55 | 47; 47 |
| The worst of 200 such failures | 71; 375 | 74; 324 | 110; 783 |

So neighbors move about three times the data, and make random failures cost no cell more often, but more
cells at once.

## Moving slowly

A config whose members are all in the placement and fit the caps is only less efficient. So only three
things move at once: a member that has left, one that exceeds a cap, and the preferred host, because every
ingress looks for the cell there. Such a step replaces no more than it must. The rest waits for 30 s without
a change of members, and then takes one step per second and host. An upgraded swarm moves the same way.

Directory cells ignore neighbors for good. Nothing but their target says where they are, and their first
configs would otherwise move right after `init`. Swarms of up to 12 members ignore them too.

## On the site testbed

Single runs on 8 cores of a 32-core VM, with `--set scale_factor`. Commit 53b9805 has the switch. With so
few boards, "all members" means 22 to 55 peers, so these runs understate the gain at 300.

| Scenario, boards | All members | Neighbors |
| --- | --- | --- |
| `device-path` at 220/s each, 24, before batched wake-ups | Held; 8.7 packets, 796 µs | Held; 7.4 packets, 760 µs |
| `device-path` at 400/s each, 24, for 22 s | 1.7% late; 5.6 packets, 409 µs on a busier VM | 0.14% late; 4.2 packets, 317 µs |
| `two-strips`, 36 | Held; failover 1.03 s; 9.3 packets | Held; 1.06 s; 7.5 packets |
| `reboot-wave`, 60 | Held; no move; 3 and 6 cells without a majority | Held; no move; none without a majority |
| `uneven-labels`, 45 | Held; failover 1.51 s; 10.3 packets | Held; 1.43 s; 8.6 packets |
| `repair`, 36 | Held; 2,547 steps within 6 s; 40 MiB | Held; 2,587 steps within 8 s; 68 MiB after 70 s, and still moving |
| `add-boards`, 36 + 3 | Held; 42 MiB within 7 s | Held; 536 steps within 5 s; 33 MiB after 70 s, and still moving |
| `add-boards` with `device-path` at 400/s each, 24 + 2 | Not run | Held, after the fix in [checkpoint-pacing.md](checkpoint-pacing.md) |

No other run had a cell without a majority. The samples are 2 s apart, so the two repairs differ by one
sample; each did its work in about 4 s. Neighbors are kept: they save packets in every scenario, and the
extra movement was too slow to make messages late.

## Deferring two followers

A commit needs two followers. Commit 53b9805 sends to the same two peers at once wherever it can, and holds
the accepts for the others for up to 60 ms, or until a packet leaves for them anyway. On 24 boards:

| Device path | Packets per message | CPU per message | Highest p50 |
| --- | --- | --- | --- |
| 220/s per board, before batched wake-ups | 7.39 to 6.14 | 760 to 739 µs | 50 to 58 ms |
| 400/s per board, with them (385afdf) | 4.19 to 3.91 | 317 to 310 µs | 62 to 67 ms |

The gain in CPU time is within the noise, and the first run had 114 errors after the strip loss against
none. It was removed.

The direct path then answered 1,330/s per board, 2 to 4% of them late, at 138 µs and 1.18 packets per message.
Its profile is flat: no function of replication has over 1.5% of a node's time.
