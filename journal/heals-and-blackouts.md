# What the last cells waited for after a heal or a blackout

## Problem

On 300 boards, the last cell answered 4.7 s after a heal and 6.4 s after its majority had returned from a blackout. The promise is 5 s, and the targets are 2.5 and 3 s.
[Earlier traces](bad-hour.md#heals-and-blackouts) had blamed the ingress's backlog and the rollback check. Both were only a part.

## Questions for several machines

What does each of the slowest calls wait for at full size? Does the 100-board blackout that once took 10.9 s still do so on real processes? Does target C hold with the merged changes?

## Method

A temporary build logged every request of over 150 ms with its copies and replies, each node's messages by kind twice a second, and each path that became overloaded.
It was optimized, without LTO or a profile. All runs are `device-site.toml` without cards on 8-core VMs, one run each, with 5 to 7% steal time on average and up to 27% on one VM.
Each row of runs had its own VMs. The changes within a row were not timed separately, so the table of causes gives the count that each one changed.

| Build | VMs | Heal: median; p99; worst, s | Blackout |
| --- | --- | --- | --- |
| c4a88e2 | 10 | 1.83; 2.85; 3.98 | 1.30; 4.14; 5.50 |
| With 1 to 4 below | 13 | 1.30; 2.63; 3.71 | 1.33; 3.62; 4.64 |
| With 5 and 6 too | 12 | 1.62; 2.61; 3.60 | 1.48; 3.80; 5.67 |
| All nine, profile-guided and without tracing | 12 | 1.38; 2.56; 3.93 and 1.41; 2.96; 4.28 | 1.20; 3.67; 5.05 and 1.29; 3.76; 5.55 |

The last row is 00d43145 with [cheaper takeovers](takeover-cost.md) and the shorter path for a quiet cell's proposal. Its VMs had 7 to 9% steal time, and up to 46% on one.

## Causes

| | Finding | Change | Effect |
| --- | --- | --- | --- |
| 1 | The five slowest cells of the blackout had an old host that was in its rollback check. It answered pings but no claim query, so pre-votes timed out for up to 2.4 s. | Such a host counts as not claiming. | No such trace remained. |
| 2 | After a heal, a lost packet cost 1.4 to 2.6 s: slow pongs multiplied the timeout by six, and each added a pause of 0.8 s. | The multiplier applies only as far as answers are late too, and the pause not at all. | The first repetition follows after 0.2 to 0.8 s. |
| 3 | The first boards each waited 2.4 s, because with 32 witnesses among 300 they are rarely witnesses of each other. | Any verified peer can report the missing witnesses. | The longest check of the boards that started in the first three seconds fell from 3.6, 2.6 and 1.6 s to 2.7, 2.0 and 1.0 s. |
| 4 | 272 of 288 boards served no client for their first 1.0 to 1.3 s, while they tried to read a catalog without a majority. | The revision of the running peers then suffices. | |
| 5 | The burst after a heal fills two port queues, which is 150 to 190 ms. 650 paths took that for an overload, fell to 1,500 bytes/s, and needed 3 s to recover. Calls that an old host relayed on such a path waited that long. | The threshold is 250 ms. A path with a backlog doubles its rate within a few reports if few others have a queue. | 143 such paths; 151 reports with a backlog instead of 1,136 |
| 6 | Each board made about 200 operations on session records, all at 64 hosts, whose queues reached 0.6 s. | A sweep read each client twice, and a conflict was verified although nothing depended on it. Sweeps and verifications without a will or persistent session wait for 3 to 6 s. | 17 scans per board in the 3 s after the heal instead of 110 |
| 7 | A board in its rollback check got 800 pings in its first half second, which took half of its quota. | Peers ping it every 400 ms, and it announces the end of the check. | |
| 8 | MQTT's reads that confirm the catalog counted as anonymous calls. Those of clients then waited 1.1 s behind them, and publishes 0.6 s. | Each counts toward its device. | |
| 9 | A board that has just started gets 1,500 to 3,400 pre-votes for 250 cells. | [One confirmation](takeover-cost.md) of a failure for all cells of a host | |

A board that had started early and was four times slower had once taken 240 devices. A board above 70% utilization now takes no more than it had. That has only a unit test, and no run had such a board again.

## What stands in the way

**Both targets are missed, and the blackout's worst figure still exceeds 5 s.**

- **The blackout.** The two or three cells above 5 s had a majority from 28.1 to 28.5 s, lost it with the strip at 30 s, and regained it through a board in its rollback check. The report adds both periods.
  The longest single periods took 4.5 and 4.98 s: 0.25 s to boot, 2.4 to 2.7 s for the check, and the rest for elections on the saturated new board. The check cannot end sooner when a witness has just failed.
  Cells whose majority returned before 27.5 s took at most 2.98 and 3.61 s. `known_issue_returning_majority_waits_for_a_witness_that_has_just_failed` shows the wait.
- **The heal.** The last calls wait in the queue of an ingress that is at its quota for about 3 s, because it has many devices or a slow VM. Only less CPU time per reconnected device and per resumed call would shorten that.

In the last row, the check of relay commands counted 1 of 4,143 as skipped in one blackout, and 2 of 3,444 and 1 of 3,421 in the heals. Earlier runs had none. They are values, not one-shot commands.

One such case was logged in a heal of 168 boards; eight other runs of 24 or 168 boards had none. The relay got nothing for 10 s, then the cell's current value with the retain flag, which was 0.4 s newer than the missing one, and 3 s later a live value.
Only a new subscription sends that flag, so the relay had apparently reconnected, and its final state was right. But the load generator had recorded no second SUBACK by then, so the check blamed the old subscription.
**Why that SUBACK was missing or late is not known,** and no test shows it. The next step is to log the relay's connections and SUBACK packets in `relay_log.rs`.

## What failed

- **Shorter timeouts at any load.** On 90 boards at 91% of their quota, an unscaled first timeout raised the late messages from 3.2 to 5.9%. Change 2 therefore applies only below a utilization of 35%, and after a heal.
- **Not counting resumed requests toward their sender** was in the second run, and left the calls' wait as it was. Change 8 replaced it.
- **A shorter rollback check** was rejected on paper, twice. A peer could certify that it has fetched a silent witness's evidence since the node stopped. But only the node's own disk says when that was, and a partition
  that changes sides makes the certificate stale. The uptime of the operating system would bound it, except for files that an operator restores. Promises that are synced during the check and withheld until its end would save about 0.5 s, which is not enough.

## The blackout of 100 boards

`disorderly-blackout.toml` has 170 devices with message IDs per board. It cannot set clocks back. With changes 1 to 6 on 12 VMs, the worst of its 24 returns took 7.2 s, and the strip loss 4.9 s.
The calls above 5 s waited in, or were refused by, two ingresses on a VM with 43% steal time. Their cells had had a host for 5 s. Each of those boards had accepted over 220 connections and refused 1,450 to 2,450 more.

With the last row's build and 3.6% steal time, the worst return took **4.24 s**, and the strip loss 4.64 s, in one run. Only those two checks apply to this scenario: the others do not exempt its overlapping faults, and fail.

## A pattern subscriber's catch-up

One subscriber on 7 boards stopped reading for 15 s at 4,000 events/s. Its catch-up then filled its node's link with replies: 9.7% of the calls through that node were late, and 46 failed.
With a limit on the replies in flight, 0.8% were late and none failed. It catches up within 15 s. These are single runs of builds without LTO.

## Slow CPUs

A board with a quarter of its quota often had no verdict, and 4% of its cells' messages stayed late. It used as much CPU time as its peers, which counted as load, and shed just enough cells to keep its waits below the floor.
Its utilization was 0.6 to 1.0, and its peers' 0.07. The verdict now compares those. With a threshold of 0.7, four of five such boards had it after 2.7 to 3.2 s. The fifth stayed at 0.6 for 19 s, so the threshold is 0.5.

**That rule made target B collapse.** It had been tested only at C's load. In B, whose median utilization is 0.25, every board at its quota got the verdict and gave all its cells to its neighbors, which then followed:
30 to 55% of the messages were late. It now applies only while the peers' median is below 0.17. The run of target C below preceded that limit; its median is about 0.07.

## Tests that were weaker or marginal

| Test | Cause | Now |
| --- | --- | --- |
| `cell_of_a_node_stays_in_its_zone…` allowed 6 s | The `Create` to the first member was lost, so the next one hosted the cell. The ingress now repeats it. | No wait; 20 of 20 seeds |
| `very_slow_link` accepted a dead board | No report arrived, and the probes slowed down. The gaps in the peers' packet numbers now show that the node's own link is at fault. | A verdict within 5 s; 30 of 30 seeds, against 12 of 20 |
| `test_a_value_that_waits…` lacked a wildcard's first command | That command has a single attempt by design. | Both cases run, and each client's order is exact. |
| `black_hole::host_is_on_time_at_a_high_load`, `slower_board…` | Not reproduced | 40 of 40 seeds on c4a88e2 |
| The uplink with a shallow queue | It had ignored `CELLSWARM_SEED`. In the worst seed, the late calls end 9.5 s after the heal, while cells still catch up their followers. | 0.2 to 0.6% late with 11 seeds, and 1.0% with one. Not fixed. |
| `slower_board_sheds_some_cells_without_oscillation` allowed a second move | The balancer's own changes | No cell moves twice; 10 of 10 seeds |
| `known_issue_busy_cell…` accepted any late ingress | The backlog is 3,900 messages, and the cell can run 2,500 in 5 s. | It requires all three to be late. Not fixed. |
| The uplink's goodput after a blackout counts elections | | Without them, 9 of 10 seeds pass. Not changed. |
| `fault_13` failed once in CI | Not reproduced | 10 of 10 runs on a loaded machine |

## Target C

One run of 600 s on 300 boards and 20 VMs, with the build of the first table's last row. It lacks the later changes for hot cells. The peak of 60,000/s lasts from 200 to 260 s, a strip is down from 230 to 350 s, and the grace period is 180 s.
Steal time was 8.7% on average, and 24% on one VM. **It does not hold every window,** so the full hour was not run.

| | 0c6e8c7, 720 s | Now | Target |
| --- | --- | --- | --- |
| Late before; after the fault | 0.80; 0.83% | 0.70; 0.74% | 1% |
| Worst 30 s | 1.21% | **1.24%**; 528 of 571 windows held | 1% |
| Degraded hosts that were on time after 5 s | 111 of 116 | 98 of 98 | All |
| Failover: median; p99; worst | Worst 3.2 s | 1.08; 1.90; 2.55 s | |
| Five voters after the grace period | 22 s | 33 s | |
| Peak memory | 60 MiB, and one node killed | 54 MiB | |

Limits at the measured cost per message, for 19,713,365 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 32 | 192 | 102,535 |
| Sending, % of the link | 12 | 71 | 279,261 |
| Receiving, % of the link | 12 | 71 | 278,255 |
| Card busy, % of the time | 7 | 40 | 497,143 |

| Per board, 0 to 60 s; 540 to 600 s | Half of the boards | 90% | The last |
| --- | --- | --- | --- |
| Computing, % of the quota | 29; 29 | 40; 39 | 61; 61 |
| Of that, the event loop | 22; 22 | 30; 31 | 48; 50 |
| Of that, the script | 3; 3 | 5; 5 | 12; 9 |
| Sending, % of the link | 9; 10 | 15; 16 | 26; 31 |
| Card busy, % of the time | 7; 6 | 8; 7 | 19; 25 |
| Periods of 10 ms that exhausted the quota, % | 0; 0 | 3; 2 | 11; 37 |
| Waiting for reads, % of the time | 0; 0 | 1; 1 | 5; 20 |
| Syncing, % of the time, summed over threads | 32; 31 | 33; 33 | 195; 218 |

The phases of 25,536 traced messages include the devices of degraded boards, whose waits of many seconds dominate the means of the slowest 1%. Only the counts are given for them.

| Phase | Typical, ms | Longest phase in the slowest 1% |
| --- | --- | --- |
| Device to the ingress's event loop | 5.4 | 54% |
| Waiting at the ingress | 0.1 | 15% |
| Ingress to host | 9.7 | 6% |
| Host's queue, load and handler | 0.6 | 4% |
| Replication and syncs | 51.0 | 7% |
| Host to ingress | 9.4 | 12% |
| PUBACK to the device | 1.4 | 2% |
| Sum; that of the slowest 1% is 5.9 s | 77.6 | |

**What stands in the way.** The devices' TCP losses take about 0.5% of the 1%. In the timeline's steps of 30 s, 17 of 20 have 0.55 to 0.78% late. The others are the strip loss during the peak (0.92 and 1.18%) and the strip's return (1.01%).
The late messages are spread evenly: the median host has 0.71%, and the 90th percentile 0.89%. One host had 2.27%, which was 8% of all late messages.
Those windows were not traced in this run. In an earlier, traced one on 13 VMs, the late messages beyond TCP waited at the hottest cell's proxies, in the ingress queues of other busy cells, and for cells with two degraded replicas and a third on the lost strip.
The next step is to trace 222 to 270 s with the changes for hot cells.

## Two more traced heals

The question was why a build without a profile had taken up to 6.6 s. ccd77682 without LTO, on 12 VMs, took 4.02 and 8.03 s.
One VM needed 19.6 ms for the testbed's fixed task, and the others 3.6 to 8.2. In the first run, 195 of the 217 requests that were still open after 3.5 s had their ingress on it.

In the second run, one of its boards had accepted 251 devices within a second of the partition, because the load generator's devices prefer a node that has just answered. It held 1,500 to 2,000 requests, and at 97% utilization completed 400 to 600 per second.
All requests that took over 5 s waited there. So those figures are those of a board with a quarter of the usual CPU and nine times the usual devices. Later runs replace such VMs first.

## Two marginal simulations

**`slower_board_sheds…`** passed with 59 of 60 seeds on ccd77682, and with 73 of 74 on 8c976ad7. In the failure that was examined, no cell moved twice. One invited campaign did not finish,
and that cell got a host 400 ms later without an invitation, apparently the same one. The test counts that as a second move. It is unchanged.

**The uplink with a shallow queue** passed with 58 of 60 seeds, and the system is at fault. The catch-up of followers raises its rate until the link is full, and a queue of 10 ms then drops live packets.

| Background rate per tick: while the link is full; otherwise | Late calls of 6,800, in 16 seeds with the two worst: median; worst | `repair_uses_only_what_live_traffic_leaves` |
| --- | --- | --- |
| **0.75; 1.03** (kept) | 24; 98 | Passes |
| 0.5; 1.03 | 13; 69 | |
| 0.75; 1.015 | 14; 80 | |
| 0.5; 1.015 | 11; 27 | The repair is unfinished after 30 s, in 4 of 4 seeds. |
| 0.75; 1.03, and at most 10 per second | 28; 98 | |
| At most 1 per second, in four of those seeds | 10; 29 | |

The limit is 1%. The only variant with a margin slows every repair, and lost redundancy is worse than 1.4% late calls for 15 s, so none was committed. A fix needs a signal that precedes the loss, such as the rate at which the link was last full.

`shared-uplink.toml`, with a queue of 100 ms, ran three times on six reserved cores with the profile-guided build of 8c976ad7. The rate was back after 1.0 to 1.25 s, and the latency after 3.0 to 3.5 s.
From 5 s after the heal, 0.70 to 0.86% were late, against 0.59 to 0.86% before the fault. The worst windows had 0.75, 0.97 and **1.09%**; each has only 11,000 to 18,000 messages.

## The last runs

The question was where heals and blackouts stand without a starved VM. The profile-guided build of b37f41a7 ran `device-site.toml` without cards on 300 boards, alternately with each fault.
The 12 VMs were chosen from 14 by a probe of CPU speed and steal time. In the runs they had at most 6% steal time, and needed 3.1 to 10.5 ms for the fixed task.

| Fault | Median, s | p99 | Worst | Answers over 5 s |
| --- | --- | --- | --- | --- |
| Heal | 0.94; 0.99; 0.97 | 1.42; 1.51; 1.58 | 2.76; 3.10; 2.75 | None of 27,932 |
| Blackout | 1.12; 1.14; 1.17 | 3.53; 3.62; 3.64 | **6.30; 5.67;** 4.58 | 2; 1; 0 of 54,649 |
| Its strip loss | 1.17; 1.20; 1.18 | 3.19; 3.19; 3.20 | 4.05; 3.99; 3.91 | None |

**Both targets are still missed, and two of three blackouts broke the 5 s.** No change of this build was aimed at a heal, so its gain comes from the VMs and from less CPU time per message, in unknown parts. Only two to five answers of each heal took over 2.5 s.

In the third blackout, 8% of the answers took over 3 s, which fits the rollback check of 2.4 s. The answers over 5 s were not traced again; the earlier ones had two waits for that check.
The first blackout also failed the relay check, with one skipped value of 4,289. It was not traced either.
