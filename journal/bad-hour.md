# Why messages are late in target C, and after outages

## Question for several machines

Target C missed its limit on 300 boards and nearly held on 36. Which messages are late at full size, and why? One machine cannot run 300 boards.

## Method

A temporary build logged every late publish at its device, every request of over 150 ms at its ingress with each copy and reply, every request that a replica held for as long, and every takeover.
A script joined them. A publish whose PUBACK arrived together with an earlier late one of its device counts toward that one's cause. One without a slow request at its ingress counts as lost by TCP.

All runs are `target-c.toml` for 270 s on twenty 8-core VMs, with the peak from 60 to 120 s, a strip down from 90 to 130 s, and a grace period of 60 s. The builds are optimized, without LTO or a profile.

## Runs

**Target C is not held.** One run per row. The first has its own VMs, and the others share theirs. The VMs' time for a fixed task differed threefold, and the worst one had 30 to 41% steal time.

| Build | Windows held, of 241 | Worst window, % | Degraded hosts on time, of 49 | Slowest verdict on a lossy, late or slow link | Worst failover, s | Five voters after, s |
| --- | --- | --- | --- | --- | --- | --- |
| b65e81f | 137 | 2.6 | 48 | 39 s; none for two boards | 3.3 | Over 120 |
| b65e81f | 68 | 2.9 | 45 | 61 s | 3.9 | 32 |
| With these changes, and the copy after a lost ping | 72 | 5.5 | 45 | 3.4 s | 3.7 | 23 |

The third build also had the deferred reads that are listed under "What failed". It had neither the later savings of CPU time nor the balancer's recovering capacity.
A run with those savings did not start, probably because its scenario repeated the testbed's `--memory-mib`. So the next step is to run C with a profile-guided build, and to look at the hottest cell first.

Late messages outside the exempt periods, in % of about 9.9 million. Each cause includes the publishes that waited behind it on their connections.

| Cause | First run | Third run |
| --- | --- | --- |
| The device's TCP repeats a lost publish after 200 ms | 0.50 | 0.60 |
| The same or a busy ingress, together with a slow request | 0.06 | 0.27 |
| The host held it for over 150 ms | 0.13 | 0.45 |
| The path through a proxy, all of the hottest cell | 0.06 | 0.15 |
| One lost request or reply | 0.14 | 0.08 |
| A device's window was full, so it discarded the reading | Under 0.01 | 0.16 |

- **TCP alone takes half of the allowed 1%,** in every window. A node cannot shorten a device's timeout.
- **The hottest cell decides the worst windows.** It gets 1,200 messages/s, and 2,400 at the peak. In the third run its host was on the VM with the most steal time, at 60 to 70% of its quota before the peak
  and at times 97% during it. That host had 45% of all late messages. The testbed also puts all devices of that cell on one VM, which was the slowest, and two ingresses carry about 40% of them.
- **In b65e81f that host gave away all of its 830 cells** at 110 a second while it was saturated, although most were idle. It now offers only those that had a message.
- **Lossy hosts no longer matter.** After their first 5 s, 1.1% of their cells' messages were late, against 10 and 30% before. Two boards with a quarter of the CPU and one with stalls had 6 to 9%.

## Where the time goes

The third run answered 9.8 million messages in 270 s, at 707 µs, 1,107 sent bytes and 7.7 packets each. The highest median of any machine was 115 ms.

| Resource | Mean use, % | Least time, s | Half of the boards, first; last minute | 90% | The last |
| --- | --- | --- | --- | --- | --- |
| Computing, of the quota | 44 | 118 | 36; 37 | 54; 56 | 81; 80 |
| Of that, the main thread | | | 29; 30 | 44; 46 | 63; 69 |
| Of that, the script | | | 3; 3 | 5; 6 | 10; 11 |
| Sending, of the link | 13 | 34 | 9; 10 | 14; 15 | 27; 27 |
| Receiving, of the link | 13 | 35 | 9; 10 | 14; 15 | 28; 30 |
| Card busy | 8 | 21 | 7; 6 | 7; 7 | 29; 32 |
| Periods of 10 ms that exhausted the quota | | | 1; 1 | 5; 7 | 45; 27 |
| Syncing, summed over threads | | | 31; 30 | 33; 33 | 197; 182 |

The least time is the mean use times the duration. Most boards wait for input. The last ones are degraded, on slow VMs, or the hottest cell's host, proxies and ingresses.

| From s | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Late, %, first run | 0.75 | 0.80 | 2.16 | 1.35 | 1.45 | 0.85 | 0.91 | 0.79 | 0.84 |
| Late, %, third run | 1.06 | 0.76 | 3.67 | 3.94 | 1.63 | 1.17 | 0.81 | 1.14 | 1.65 |
| CPU, % of the quota | 39 | 38 | 50 | 56 | 46 | 45 | 40 | 39 | 40 |

Under a quota, the utilization is not linear. It was 0.18 at 55% of the quota, 0.34 at 75%, 0.5 at 85% and 0.84 at 95%. So a board there counts as slower only from about 90% on.

## Heals and blackouts

**The targets of 2.5 and 3 s are not met.** `device-site.toml` on 300 boards, one run each, in seconds:

| Scenario | Build | Median | p99 | Worst |
| --- | --- | --- | --- | --- |
| Three-way partition | b65e81f | 1.33 | 2.94 | 4.50 |
| | With these changes, on other VMs | 1.46 | 3.58 | 4.67 |
| | With deferred reads too | 1.38 | 2.88 | 6.28 |
| Blackout | b65e81f | 1.16 | 3.86 | 4.66 |
| | With these changes and deferred reads, on the other VMs | 2.17 | 44.6 | Over 60 |
| | With these changes alone, on those VMs 18 minutes later | 1.37 | 4.15 | 6.40 |

- **After a heal, the last calls wait for 2 to 2.5 s in the window of a few ingresses,** most of them on the slowest VM. A board then completes about 700 slow requests in 4 s:
  a read for each subscription, 170 scans and 60 writes of session records, MQTT's reads that confirm the catalog, and the backlog. Under a fifth are the measured calls. Less of that work is the likely cure.
- **The first cells after a blackout wait for the rollback check,** whose 2.4 s leave 0.6 s of the target.
- **The blackout of over 60 s** came from four boards that had booted early on a VM that was over four times slower than the best. They stayed at their quota until the traffic ended, and refused calls. One had accepted over 240 devices.
  No board had a verdict. Nothing moves devices off such a board. That VM was fast again in the next run, so it is not known whether the deferred reads had a part.

## Wrong verdicts

| Finding | Cause | Change |
| --- | --- | --- |
| A busy successor declared `slow_link` | A probe's round trip had the times of the event loop. Its answer arrives just after a batch has begun, so it waits longer than the mean input that was subtracted. The simulator shows it with handlers of 5 to 10 ms. | The probe has the time of its transmission and of the answer's arrival, and the peer subtracts how long it held it. An answer that was quick by that measure withdraws its timeout. |
| A busy successor declared `pauses` | Its usual CPU use had followed its load. | A stopped process is not runnable, so a utilization of 80% explains a pause. |
| A board with 40% loss had no verdict for 24 to 39 s | Three delayed paths explained any loss, and some of 299 always are. | Only its own probes' queue, with more traffic than its peers, explains it. |
| A very slow board had no verdict | It had lost its peers, and then counted as half of the swarm. Their reports waited behind its other inputs. | Peers that only it has lost count as live. Reports are requested at the first late slot. |

## Extreme degradations

The verdict was not the main cause of the calls that failed for 5 s.

- Gossip reports such a board as down, again and again, and that status hid its verdict. An ingress that had just had an answer from it took it for a host that had returned.
- A request's timeout grew to 2.4 s with the board's round trip. It then paused for the board's congestion, without looking for another destination. It now looks every 400 ms, and leaves a degraded node at once.
- With a delay of 1 to 1.5 s, the verdict takes as long to spread. A peer whose pongs alone take over a second now counts as degraded. Without that, the board kept a cell at 5 s in two of six seeds.

## What failed

- **The shortest round trip of each 250 ms** instead of the mean, to tell a service time from a queue. Congestion control keeps the queue of a link of 224 kbit/s short, so that link was never marked.
- **A verdict after 1.25 s for a severe delay** (the commit "Tell a busy board from a degraded one, and leave an extreme one in time"). It marked one of seven equally slow disks, and boards beyond a full uplink in two of three seeds.
  The extreme cases pass without it. Short stalls of a machine would also have moved more cells.
- **Without the rule of three delayed paths,** a board beyond a full uplink was marked in one of six seeds, because its probes kept finding far peers in the gaps of the queue. They now prefer paths without one.
- **Deferring subscriptions' reads after a heal,** behind the calls, and not counting resumed requests toward their sender's usage. One run each showed no gain beyond the spread, so it was never committed.
- **Handing over half as much again in each pass** took all 28 cells from a board that was only slower, because its utilization lags by a second.

## The cell that answered after 35 s

No recovery depended on the visits of maintenance. The probe of `fault_32` was refused as `overloaded` 1.5 s after the heal, and the test does not repeat it. The next request to that cell was the final read,
which slower visits postponed. It happened in three of eight seeds with slow visits, and later also with the usual ones. The host was overloaded, and the backlog of other ingresses had put the cell above its share.
For the 2.5 s after many peers have returned, an ingress now repeats its only request to a cell instead of passing the refusal on.

## The stricter tests

| Test | It now requires |
| --- | --- |
| `timer_of_an_idle_cell_is_on_time` | That a majority has stored the firing within 250 ms, for timers that are due 5 and 15 s after the onset. A takeover does not satisfy it. |
| `check_host` | No activation after 5 s, also with a slow CPU. It also runs with a thirtieth of the CPU, 32 kbit/s, and a delay of 1 to 1.5 s, as do the tests of followers, successors and timers. |
| `slower_board_sheds_some_cells_before_it_is_congested` | That cells leave before the board sheds load, that a third stays, that none moves twice, and that no call fails. A board that the slowdown saturates does not meet this, and keeps the earlier test. |
| `uplink::recovers_from_a_blackout` | 95% of the capacity in each second with a backlog, where an election counts as a write |
| `cells_of_100_boards_answer_within_5_s_of_their_majority` | The same as before, and it is no longer ignored. Listing replicas had taken over half of its time. Its longest wait was 3.1 s. |

Writes alone do not reach 95% of the uplink's capacity 5 s after a blackout. Each of the 1,400 cells needs an election, and those take more bytes than the 20% that the load leaves in 5 s.
Two seeds had 486 and 499 writes in a second with a backlog, against the 546 required. Only a cheaper election would change that, for example without the pre-vote.

## The peak and the strip's return

The questions for 300 boards: which messages are late in the windows that a [run of 600 s](heals-and-blackouts.md#target-c) missed, and does target C hold for its whole hour?

One traced run of 150 s had the peak from 30 to 90 s, and a strip down from 60 to 120 s. It was ccd77682 without LTO or a profile, on 20 VMs, four of them with 19 to 38% steal time.
It held 95 of 121 windows, and the worst had 1.30% late.

| Late messages in 5 s, by their first cause | At the usual rate, 15 to 20 s | 55 to 60 s | After the strip's return, 125 to 130 s | All 6.3 million, % |
| --- | --- | --- | --- | --- |
| The device's TCP repeats the publish | 715 | 1,148 | 756 | 0.39 |
| The commit, the host's queue or a proxy's queue | 2 | 5,936 | 398 | 0.16 |
| A lost request or reply | 40 | 494 | 333 | 0.10 |
| The ingress's window, or an ingress that reads late | 5 | 1,724 | 201 | 0.08 |
| Others | 0 | 180 | 148 | 0.03 |

- **Nothing on the node's side of the socket helps with TCP.** The lost packet is the device's own, so no tail loss probe, thin-stream option or timeout of the node applies. Those publishes mostly took 270 to 300 ms:
  the device's least timeout of 205 ms and the usual latency. So delayed acknowledgements do not lengthen that timeout either. A lower latency would gain little: 5% of them for 10 ms, and 16% for 20 ms.
- **The hottest cell's host** reached its quota during the peak, and had four fifths of the second row. Only then did it begin to hand over its other cells, which kept it there until 66 s.
- **The returning strip** got 7,290 cells in one second, and requests waited for its loads. Hosts now pace the return of quiet cells.
- Almost half of the lost requests had a first timeout of 160 ms or more, because a few slow answers had raised it. Capping it would gain about 0.03 points, and [earlier copies hurt near saturation](late-messages.md#each-change-by-itself), so it stays.

### Dedicating a host before the peak

A host whose hot cell has kept it above a utilization of 0.08 for 10 s now hands over ten of its other cells per second, the busiest first.
Two pairs of simultaneous runs had 24 boards with 830 cells each, and one cell with 1,200 messages/s for 70 s and then 2,400. Both builds were without LTO. The hot cell's host gave away 543 cells in the first.

| In the last minute | Before | After |
| --- | --- | --- |
| That host's CPU time, % of its quota | 85; 80 | 78; 71 |
| The median board's | 53; 54 | 51; 54 |
| That host's periods that exhausted the quota, % | 28; 26 | 14; 15 |
| Worst 30 s of the run, % late | 0.42; 0.83 | 0.40; 0.51 |

## The whole hour

One run of `target-c.toml` as it is, with request traces, on 300 boards and the profile-guided build of 8c976ad7. The 20 VMs were chosen from 25 by a probe of CPU speed and steal time.
They then had 1 to 5% steal time, except one with 16%, and up to 59% for 10 s. All 109.6 million acknowledged writes were verified, no node was killed, and no relay skipped one of 1.1 million commands.

**Target C is missed. Three checks failed.**

| | Measured | Required |
| --- | --- | --- |
| Late before; after the strip loss | 0.56; 0.55% | 1% |
| Windows of 30 s that were held | **3,533 of 3,571;** the worst had 1.20%, and the median 0.53% | All |
| Degraded hosts with 95% on time after 5 s | **534 of 548** | All |
| Five voters after the grace period; the last move | 22.6 s; **1,299 s** | 300 s |
| Failover: median; p99; worst | 1.03; 1.88; 2.71 s | 5 s |
| Peak memory; writes per board | 57.3 MiB; 14.3 GB a day | 64; 16 |

The windows that start after the peak's first seconds were held, with the strip loss. So were the strip's return (0.71%) and the repair (0.62%). Two degradations of the hottest cell's replicas caused all 38 others:

- **11 windows, up to 1.20%.** One of its followers, and so a proxy, got a link of 256 kbit/s at 1,200 s, as the peak began. 6,600 messages of the VM with that cell's devices were late within 7 s.
  Its ingresses probably kept that proxy until the verdict. Leaving a proxy after one timeout is the next thing to try.
- **27 windows, up to 1.08%.** Its host got 40% loss at 3,040 s, and lost the cell after 3.2 s. The target exempts those 5 s, but the testbed does not: it counts a cell toward its first replica,
  and a hot cell does not return there. The check was left as it is. It needs each cell's actual host at an onset.

Eleven of the 14 degraded hosts had a quarter of the CPU, and 6 to 14% of their cells' messages stayed late. The shorter runs with slower builds had no such failure, so a faster build probably stays below the utilization of the verdict.
The others had 40% loss (35% late), slow syncs (13%) and a slow link (9%). None was traced. Nor were the 24,713 reconfigurations; the late ones may be the optional moves, of which a host starts one per second.

| Resource, for 109,456,827 answers in 3,600 s | Mean use, % | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, of the quota | 26 | 941 | 116,369 |
| Sending, of the link | 11 | 392 | 279,198 |
| Receiving, of the link | 11 | 391 | 280,217 |
| Card busy | 7 | 240 | 456,352 |

The least time is the mean use times the duration.

| Per board, first; last minute, % | Half of the boards | 90% | The last |
| --- | --- | --- | --- |
| Computing, of the quota | 25; 24 | 35; 37 | 51; 53 |
| Of that, the event loop | 19; 18 | 27; 29 | 39; 51 |
| Of that, the script | 3; 3 | 5; 4 | 12; 8 |
| Sending, of the link | 10; 9 | 15; 17 | 27; 28 |
| Card busy | 7; 7 | 8; 8 | 23; 21 |
| Periods of 10 ms that exhausted the quota | 0; 0 | 1; 1 | 30; 29 |
| Waiting for reads | 0; 1 | 1; 2 | 7; 8 |
| Syncing, summed over threads | 32; 31 | 34; 34 | 187; 227 |

Most boards wait for input. In the first minute, the last ones were the hottest cell's host and a proxy, and degraded boards.

| Phase of 28,676 traces | Typical, ms | Longest phase in the slowest 1% |
| --- | --- | --- |
| Device to the ingress's event loop | 5.4 | 68% |
| Waiting at the ingress | 0.0 | 13% |
| Ingress to host | 8.4 | 6% |
| Host's queue, load and handler | 0.4 | 1% |
| Replication and syncs | 44.3 | 3% |
| Host to ingress | 8.3 | 6% |
| PUBACK to the device | 1.1 | 2% |
| Sum; that of the slowest 1%, with the devices of degraded boards, is 4.0 s | 67.9 | |
