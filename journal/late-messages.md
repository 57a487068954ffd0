# Why messages of target B are late

## Questions for several machines

Written before the runs. One machine has no slow VM, no tunnel, and too few boards for a strip.

1. Does a relay miss a command while it is subscribed to a live board?
2. Which of seven changes lower the late messages after a strip loss, and what do they cost?
3. Does target B then hold at full size, with and without rules, and how does it compare with 0.5.0?
4. At the usual load, how long does a command take from its reading's arrival at the ingress?

## Relay commands

Earlier runs received about 600 fewer commands than the 1.45 million that they expected. The testbed now matches each command with its reading. In the first full-size run below, none was
missing at a subscribed relay, and 93 were emitted while their relay had no connection. The old count had also left out a command that arrives as the current value of a new subscription.

A node that was changed to drop one delivery in 200 fails the check: of 1,727 commands on 12 boards, 4 were skipped and 5 did not reach a connected relay.

## Which messages were late

The traces of [the last run before](target-runs.md#target-b-with-less-cpu-per-message-and-a-balancer-that-recovers), by the phase that exceeded its median most:

| % of all messages | Before the strip loss | After it |
| --- | --- | --- |
| Complete at the ingress within 245 ms, mostly behind [another PUBACK](acknowledgement-order.md) | 0.73 | 2.05 |
| Replication | 0.11 | 0.40 |
| A request or reply that needed a copy | 0.18 | 0.44 |
| Before the request left its ingress | 0.11 | 0.51 |
| A slow hop or host | 0.08 | 0.23 |
| Passed on by another replica, as after a hand-over | 0.07 | 0.05 |

So hand-overs, which we had suspected, cause almost nothing.

## Each change by itself

Lateness follows the VMs from second to second. So one build had seven switches, and every node set each of them by a hash of the wall clock, anew every 2 s. A regression on the differences
between consecutive turns gives each effect. Both runs had 90 boards on 6 VMs at 800/s each, a lost strip, and a build without link-time optimization. The switches were not committed.

| 191 turns at 91% of the quota, 4.7% late | Late, points (standard error 0.34) | p50, ms |
| --- | --- | --- |
| **PUBACKs pass after 150 ms** (kept) | **-2.1** | -2 |
| **A cell whose last proposal had one change proposes at once** (kept in a narrower form) | **-1.0** | -6 |
| The window ignores delays below 75 ms, and grows to three times its use | +0.3 | 0 |
| The pause reaches 15 ms only at a utilization of 0.6 | +0.4 | -1 |
| A pause of 22 ms above that utilization | +0.5 | +1 |
| An `Accept` is first repeated after 80 ms, however long pings take | +2.2 | +5 |
| A request is first repeated after 1.5 deviations or 110 ms, however long pings take | +3.7 | +13 |

We had expected earlier copies to help. Near saturation they are the load that makes others late. So the second run tried less of such work, with the first two changes on:

| 156 turns at 82% of the quota, 0.44% late | Late, points (standard error 0.04) |
| --- | --- |
| A request is repeated after 5 deviations instead of 3 | +0.10 |
| Its first copy has no ping | +0.13 |
| An `Accept` is repeated after 150 ms instead of 100 | -0.01 |
| Its first copy has no ping | -0.04 |
| A late commit starts no health probes | +0.05 |
| No node accepts a hand-over | +0.03 |
| Only hot cells merge changes | +0.09 |

None gains, so the timeouts stay. That run held all of its 301 windows.

The rule for proposals took two more attempts. As measured, it would never merge the changes of a cell that gets one message per wake-up, or its large ones. Limiting it to one uncommitted change
still did not merge 1,000 changes a second with commits of 2 ms, which a scripted test caught. Now the previous proposal must also have followed a pause of 25 ms. That form was not measured alone.

## Not built

| Option | Why |
| --- | --- |
| Fewer packets | A busy node already runs its loop 75 times a second, about once per wake-up, and sends one packet to each neighbor in it. Of its 1,750 system calls a second, 1,220 read or write a device's socket. |
| One run on the host; other structures for hosted cells | In a new profile, no module of the node has over 2.5% of the samples. |
| Less work for a slow follower; a hand-over without a stop | The tables above show nothing for them to gain while the boards get their CPU. |
| Repeating a lost batch sooner | By calculation, two of three followers miss a change in 0.3% of the writes, and most of those are still on time. |

## The usual load

`device-site` on cards for 90 s, on 300 boards and 20 VMs, with the build of the first full-size run below:

| Figure | Target | Measured |
| --- | --- | --- |
| Late | 0.8% | 0.78% |
| From a reading's arrival at its ingress to its relay, p99 | 150 ms | **Under 125 ms:** of 9,235 commands, 2.22% took over 100 ms, 0.89% over 125 and 0.44% over 150 |
| CPU, of the quota | 15% | **17.5%, missed** |

The latency starts at the publish, and leaves out the 124 readings during which the device's TCP retransmitted, so it is an upper bound.

What stands in the way of 15% is the limit on late messages. A [pause of 15 ms](wake-ups-and-copies.md#decision) saves a tenth, which would give about 16%, but made 0.82% late. One of 20 ms saves a fifth, at 0.91%.
Almost all of the 0.78% are publishes that the device repeats after 200 ms, so nothing else can be traded for it. A board with no load takes 5% of its quota, with the testbed's scrape of its metrics every 2 s (36 boards, c4a88e2).

## Target B at full size

982204f7 with the second form of the rule for proposals, built by `scripts/build-release`. 300 boards on 20 VMs, 240,000/s for 600 s, and a strip lost at 300 s. All 145 million acknowledged writes were verified.

| Late before; after the fault | Windows held | Worst window | Worst failover | µs per message | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| 0.13; 1.39% | 422 of 571 | 3.69% | 1.55 s | 171 | 47.5 |

Limits at the measured cost per message, for 143940091 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 71 | 428 | 335925 |
| Sending, % of the link | 48 | 288 | 499863 |
| Receiving, % of the link | 53 | 320 | 450314 |
| Card busy, % of the time | 17 | 100 | 1435880 |

Per board, 0 to 60 s; 540 to 600 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 63; 77 | 79; 89 | 84; 92 | 175 (15); 175 (15) |
| Of that, the script | 7; 8 | 9; 9 | 10; 10 | 55 (15); 167 (7) |
| Of that, main | 50; 60 | 61; 69 | 66; 73 | 175 (15); 219 (19) |
| Of that, storage-commit | 4; 5 | 6; 6 | 6; 7 | 235 (15); 135 (15) |
| Of that, maintenance | 2; 3 | 2; 4 | 2; 6 | 255 (15); 171 (11) |
| Sending, % of the link | 46; 49 | 49; 56 | 51; 67 | 120 (0); 220 (0) |
| Receiving, % of the link | 51; 54 | 53; 62 | 56; 74 | 222 (2); 220 (0) |
| Card busy, % of the time | 15; 17 | 16; 19 | 17; 20 | 250 (10); 276 (16) |
| Periods of 10 ms that exhausted the quota, % | 4; 15 | 16; 53 | 38; 67 | 175 (15); 175 (15) |
| Waiting for reads, % of the time | 0; 2 | 0; 2 | 0; 4 | 175 (15); 171 (11) |
| Syncing, % of the time, summed over threads | 74; 74 | 77; 77 | 79; 81 | 250 (10); 276 (16) |

Phases of 29631 complete traces, of 29631 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 6.5 | 50.4 | 18% |
| Waiting at the ingress | 0.1 | 40.1 | 6% |
| Ingress to host | 10.8 | 52.3 | 15% |
| Host's queue, load and handler | 1.0 | 12.0 | 3% |
| Replication and syncs | 43.2 | 75.5 | 23% |
| Host to ingress | 10.2 | 48.1 | 14% |
| PUBACK to the device | 4.3 | 49.9 | 21% |
| Sum | 76.0 | 328.3 | |

**It was held until 420 s, with the strip down, and is missed over the whole run.** From 430 to 570 s, one VM lost 33 to 52% of its time to other tenants:

| Highest steal time of any VM in 10 s | Periods | Late, %: mean; worst |
| --- | --- | --- |
| Under 10% | 20 | 0.13; 0.29 |
| 10 to 20% | 13 | 0.29; 0.99 |
| 20 to 30% | 9 | 0.59; 2.08 |
| 30 to 40% | 4 | 1.27; 3.58 |
| Over 40% | 11 | 2.50; 4.56 |

That VM was then idle for only a tenth of the time, and 12 to 61% of its devices' messages were late. Its boards' mean queue delay was at most 17 ms in the samples. The time went before and between them: 32 ms for a hop
instead of 15, and 47 ms for a PUBACK instead of 10. So its tunnel and its load generator, which share its cores, were a large part of the cause. A burst at 420 s, with 2% late on the other VMs, was not explained.

## With rules

The same build and VMs, at 360,000/s for 600 s. All 218 million acknowledged writes were verified, and no subscribed relay missed one of 2.2 million commands.

| Late before; after the fault | Windows held | Worst window | Worst failover | µs per message | % of the quota | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1.53; 0.56% | 361 of 571 | 3.42% | 1.91 s | 121 | 75 | 47.7 |

**It is missed too.** In 43 of 57 periods of 10 s, one VM had over 30% steal time. Up to 79% of its devices' messages were then late, and mostly 0.05 to 0.2% of those on the other VMs. In the other 14 periods, at most 0.8% of all were late.

## Against 0.5.0

Alternating runs of 70 s without a fault, on the same VMs and with the same new build. 0.5.0 is a plain release build. Each run has a second rate from 35 s on. One VM had 28 to 54% steal time in every run.

| Rate | Build | µs per message | Late, % | Late on the median VM, % |
| --- | --- | --- | --- | --- |
| 160,000 | 83e167f | 237; 236; 249 | 0.50; 1.37; 2.92 | 0.39; 0.55; 1.99 |
| 240,000 | 83e167f | 217; 215; 212 | 8.0; 12.5; 29.4 | 7.1; 9.9; 22.4 |
| 240,000 | New | 176; 173; 184 | 2.9; 3.3; 5.2 | 0.59; 0.87; 1.71 |
| 270,000 | New | 170; 170; 178 | 5.1; 5.1; 2.4 | 1.12; 1.36; 1.52 |

At 240,000/s, a message takes **0.82 of the CPU time, and 0.26 as many are late** (ratios of the medians). The new build held none of these runs, because of that VM.
On the median VM it is about as late at 240,000/s as 0.5.0 at 160,000, which suggests 1.5 times the rate, and not twice.

## A cascade of verdicts

A later build, 00d43145 with the cost of a move, collapsed before its fault: 30 to 55% were late on 25 VMs, and 15 to 60% with rules on 20. Both runs were stopped.
In about six minutes they had 816 and 677 verdicts of degradation. The four VMs whose earlier logs were read had had none in the run above.

That build declares a board degraded at [three times its peers' utilization](heals-and-blackouts.md#slow-cpus). Under a quota the utilization is not linear, so at this load any board near its quota has that.
Its neighbors then get all of its cells, whether or not they have room, and reach their own quota. The rule now also needs a median below 0.17, which is about half of the quota.

With that, the same 25 VMs had 49 verdicts in 270 s, 46 of them on four VMs, and no collapse. That run was **not held: 3.1% were late before its fault and 6.6% after it.** It lasted 300 s, had a build without link-time optimization
on a quota of 0.24, and was stopped before its final check of the counters. The mean steal time was 14%, and in every 10 s one VM had over 40%. So it does not show whether the rule still costs anything.

## Open

- Both forms of target B [were run again](final-rate-runs.md) with the corrected rule, and had no cascade.
- `device-site` with `blackout` had 1 skipped command of 4,143, and with `three-way-partition` 2 of 3,444. In [the one logged case](heals-and-blackouts.md), the relay seems to have reconnected, and got values before its SUBACK.
  The check then blamed the previous connection, which it no longer does. Those scenarios were not run again, so it is not shown that this explains all of them.
