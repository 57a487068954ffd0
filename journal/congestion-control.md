# Congestion control: pacing of paths, and one budget for background work

## Problem

Two halves of a site shared an uplink that the usual load filled to 45%. After the uplink had failed for 5 s, a quarter of the
calls still failed 30 s later. A repair over such an uplink made 65% of the calls late. A board whose path dropped packets
above 1,400 bytes kept its cells and failed all their large writes.

Unless marked otherwise, figures are from the simulator: 14 nodes, 1,400 cells, 460 writes/s without retries, 1% loss, a queue of
100 ms, one seed. `tools/simulator/tests/simulation/uplink.rs` has the scenarios.

## What filled the link

Messages received per second, before and 10 s after the trouble. Pacing did not exist.

| Kind | Healthy | Collapsed |
| --- | --- | --- |
| Pre-votes and their answers, claim queries and theirs | 0 | 13,500 |
| Requests; `Pending` replies | 450; 3 | 2,100; 800 |
| Pings and pongs | 90 | 1,700 |
| `Accept`s and votes | 3,800 | 1,600 |
| Packets sent per node | 335 | 1,900 to 3,600 |

The uplink dropped 75 to 85% of its packets. The guess had been pings and request copies, but two thirds were elections that
nobody needed. A request that timed out went to a follower, which asked four members every 30 ms, each of which asked the host.
Maintenance also made each former host campaign once a second until it was caught up, and the catch-up could not pass.

## Options

| Option | Why not, or result |
| --- | --- |
| A budget for retries alone | Not built. A backlog of first transmissions also overflows the queue, and events, sends and backups have their own loops. |
| The admission window alone | Not built. At the usual load the link fills with three requests in flight per node, and one lost packet would stall such a window. |
| One rate per node | Not built. One slow board would slow the traffic to all others. |
| A window per path | Not built. A path carries 4 KB/s, far below one packet per round trip, and has no acks. |
| **A rate per path** | Chosen. Waiting messages share packets, so the link carries up to 2.3 times the writes that it does unpaced. |

## What each step gained

The uplink is 47% used in the first two columns, and 82% in the last. Each row adds to the previous one.

| Step | Dropped, 2 s after the heal | Late, 5 to 8 s after it | The same at 82% |
| --- | --- | --- | --- |
| None | 81% | 52%, for good | Not run |
| Pacing; timeouts follow the path | 0% | 13 to 28% | 53 to 59% |
| Background work is limited | 0% | 0 to 4% | 33% falling to 4%, then bursts of up to 21% |
| A declined replica waits 20 s; the budget rises only while used | 0% | 0% | 27% falling to 0%, then up to 3% |
| Requests' timeouts and their age in the window follow the shared delay | Not run | Not run | 0% |

Later steps were measured as late calls from 5 to 17 s after the trigger, of 5,500, as the mean of three seeds.

| Variant | Blackout | Strip reboot in a burst | Queue of 1 s | Outage |
| --- | --- | --- | --- | --- |
| Acceleration 4, long queue from 60 ms | 145 | 14 | 2,934 | 18 |
| Without the increase per queued byte | 254 | 43 | 2,587 | 5 |
| Acceleration 1.5 | 133 | 11 | 2,116 | 20 |
| Long queue from 30 ms | 100 | 6 | 1,963 | 15 |
| Both | 63 | 5 | 859 | 16 |
| Acceleration 0.7, long queue from 20 ms | 28 | 5 | 404 | 4 |

The last row is best here, but a node's own send buffer holds 17 ms. The code has 1 and 40 ms. The queue of 1 s passed only
after a path stopped cutting its rate while its queue drained, and full packets stopped waiting without loss.

A repair of 16 KiB values on 28 nodes, over 10 Mbit/s at 17% use, made 31 to 36% of the calls late, and now none. It takes
about 20 s instead of 14. Over 100 Mbit/s it takes about 7 s instead of 4, because the budget starts slowly.

The budget's decrease per 100 ms trades the speed of repair against lateness. On 14 nodes over about 5 Mbit/s, with two seeds,
a factor of 0.6 left 146 and 201 of about 500 cells unrepaired after 17 s, and 0.8 left 50 and 86. With 0.8, one of three runs behind
a queue of 10 ms had 1.2% late. The code has 0.75.

## On real processes

One run each, on a machine that other work kept busy. The figures for 0.5.0 are from earlier runs of the same scripts.

| Case | 0.5.0 | With pacing |
| --- | --- | --- |
| 14 boards, 2.5 Mbit/s, 15 to 25 s after an outage of 5 s | 55% late and 26% failed, also after 30 s | 0.6% late, none failed |
| 28 boards, repair over 10 Mbit/s, the worst 5 s | 65% late, 600 failed | 0.3% late, none failed |
| A black hole above 1,400 bytes, 2 KiB writes | All failed | None failed after 5 s, and no takeover |
| 24 boards with devices in two zones, a lost strip, 10 Mbit/s, a decrease of 0.6 | Not run | Repaired in 83 s; the worst 30 s had 1.16% late, against 0.7% without a fault |
| `shared-uplink.toml`: the rate; the latency is back after | Not run | 1.5 s; 3.5 s |

On 300 boards at 240,000 messages/s, one run of the first version cost the same 213 µs per message as 0.5.0. But 21% were late
instead of 7%, at twice the steal time, and the slowest waited for admission. Any shared delay of 100 ms then shrank the
window, which a stalled tunnel between VMs can cause. With only paths of a limited rate counting, 11.5% were late against 6.9%, at 8 and 6% steal
time, and a message cost 210 µs against 203. That build also had a new store. Since then those paths must also have a backlog of 40 ms, and a mere
delay no longer keeps a request in the window. Neither change has run on 300 boards.

## Wrong guesses

- **Subtracting the jitter from the delay.** A queue at 90% use varies as much as its mean, so the signal vanished when it was needed.
  The baseline is now the minimum of the smoothed round trip, which includes only the jitter of quiet times.
- **Starting the baseline at the first sample.** After a blackout that sample is from a full queue, and the goodput stayed at 60% of the capacity.
  It starts at zero. The price: a new path with a round trip of over 40 ms merges packets for its first seconds.
- **A strict limit on delay alone.** Beside other senders' transfers, a live flow waited for 659 ms instead of under 100, and the link was 65% used.
  A floor of 75% of the usual rate did not prevent that. Without loss, the limit now only fills packets.
- **The same control law for background work as for bytes.** An unused limit ended, and the next hand-overs filled the queue at once.
- **Limiting a catch-up at both ends.** The host's offers used its budget, and the follower's budget discarded them.
- **An increase in proportion to the whole backlog.** Twenty senders at three times the link's rate then lost half of their packets.
- **Timeouts that follow any delay.** A timeout that was set during a delay of seconds outlasted it, and a random schedule missed the 5 s limit.
- **Deciding a catch-up's urgency by counting members.** A host with a stalled disk counted itself, so the catch-up that its commit needed waited for the budget.
- **Feedback from each host about its followers' paths.** The window still grew to 500, because a sample of eight answers rarely had three congested hosts.

## The MTU

RFC 8899 starts at a safe length and probes upward. With 299 peers that costs a full packet per peer, and a smaller default
would fragment full batches. So a path starts at 1,452 bytes, and data packets serve as probes until three stay unconfirmed.
Splitting encrypted datagrams below the transport was the simpler alternative. It doubles the loss rate and the packets of
every full datagram, and needs unauthenticated buffers. With a black hole above 1,372 bytes, the slowest 2 KiB write took 0.5 s.

## Losses on the unreplicated hops

28 nodes with up to 16 ms per hop and 40 ms per sync, which gives about the latency of real boards; 27,000 writes.

| Change | p50 | p98 | p99 | p99.9 | Packets per node and second |
| --- | --- | --- | --- | --- | --- |
| None | 62 ms | 119 | 166 | 228 | 324.3 |
| A repeated reply needs no confirmation | 62 | 103 | 157 | 212 | 321.9 |
| Answers to copies do not raise the timeout | 62 | 102 | 145 | 210 | 321.8 |

Nothing earlier shows the loss of a request. An ack costs a packet per message, and among 300 boards the next packet to the same
peer, which would reveal a gap, follows a second later.

The 11 packets at the usual load are a request, a pong, four `Accept`s, four votes and a reply. They are unchanged. Without the ping
that rides on a first request, the median failover was 0.17 s slower ([congestion.md](congestion.md)). Delaying two followers to
merge their packets would leave each commit to exactly two, so that 4% of the writes wait for a retransmission.

## Three deletions from admission

Each mechanism was switched off, and the scripted and simulated tests of overload were run. The site testbed was not.

| Without | Result |
| --- | --- |
| The backlog of a stalled flow, leaving only suspension | Three scripted tests fail, and so does the heal at ten times the capacity. Suspension covers only cells without a majority. |
| Turns for the first publish of each stream | Two scripted tests fail. A host would first need a queue per sender, which was not built. |
| The credit delay | All 13 simulated tests pass, but they have at most 24 ingresses, and the delay exists for 300. It stays until `hot-cell-site` has run without it. |

## The 5 s limit after a blackout

`tools/simulator/tests/simulation/blackout.rs` has the disorderly return that once took 10.9 s. With 100 boards and 17,000 cells,
the longest wait was 3.06 and 1.69 s for two seeds, so the simulator does not reproduce it. It has no MQTT sessions, and this
scenario sets no clock back. Two strips were down for 8 s, the rollback check takes up to 2.4 s, and an election about 0.5 s. Their sum is
10.9 s, which suggests that those cells' devices waited for a session record or a directory cell without a majority. That is a guess.

The first version of the pacing was slower than 0.5.0 on 300 boards. These are the median, p99 and worst first answers of one run each.
No late request was traced there. The bound on timeouts and the narrower rule for the window came afterwards.

| Scenario | 0.5.0, 7% steal time | First version, with other changes, 10% steal time |
| --- | --- | --- |
| `three-way-partition` | 1.17; 3.06; 3.77 s | 1.81; 3.95; 7.37 s |
| `blackout` | 1.44; 3.70; 5.71 s | 1.39; 4.39; 6.47 s |

With the bound on timeouts and the narrower rule, the partition gave 1.59; 2.91; 4.17 s at 10% steal time, and with the next fix 1.09; 2.51; 3.72 s. The blackout was not repeated.

A simulated three-way partition of 56 nodes, with 10 ms of jitter and no uplink, then showed another cause. The first report after the heal
counted the outage's losses, so any queue of 2 ms limited the path to the rate that it had during the outage.

| Variant | p99 of the wait after the heal | Worst |
| --- | --- | --- |
| No pacing | 673 ms | 846 ms |
| The outage's losses count | 1,286 | 3,467 |
| They do not | 661 | 863 |

That mistake had been what saved the uplink with a queue of 1 s. A path is therefore overloaded from 150 ms for 1.5 s after an outage.

When an eighth of the nodes stalls for 80 ms five times a second, the worst wait is still about 2.2 s, against 1.3 s without pacing, and the
p99 afterwards is 350 ms against 250. Three attempts at that failed the tests of the uplink: a minimum over 100 to 200 ms as the signal,
a baseline that starts to rise faster, and catch-ups of live writes outside the budget.

Repair on 300 boards took over 120 s, where 0.5.0 took 28. Its own transfers keep a queue of up to 15 ms, and the budget fell from 5 ms on.
The lower threshold now applies only after a loss. On 28 simulated nodes without an uplink, a repair then took about 8 s instead of 14.

## Pacing was not the regression at 240,000/s

One run on 300 boards at 204,000/s changed the settings of all nodes every 8 s, so that the variants met the same machines. With and without `Path::update_pacers`,
7.6 and 7.8% were late, and under 0.01 packets per message met a limit. The cause was the [host balancer](host-balancing.md#a-capacity-that-only-fell).
On VMs with more steal time, up to eight of a node's 299 paths had a delay at any time. So a shared delay now needs a quarter of the measured paths.

## Delay that is no queue, and calls that timed out

Each row adds to the previous one. The overload is four times the uplink's capacity, 16,000 calls; ranges are over two to eight seeds.

| Step | +80 ms on all round trips: late | Overload: timeouts | Queue of 1 s: seeds that fail |
| --- | --- | --- | --- |
| None | 55% | 196 | 0 of 6 |
| The wait for fuller packets grows slowly, decays, and ignores a standing delay | 2.6% | 162 | 2 of 6 |
| Gossip's timeouts and rounds follow the shared delay | | | 1 of 5 |
| One packet per 150 ms at least; a full link adds 1 to the window, not 4 | | 1 to 53 | 0 of 8 |
| An overloaded path reports a backlog of at least 40 ms | | 0 to 9 | 2 of 8 |
| The baseline rises five times more slowly while a queue grows | | 0 to 47 | 0 of 8 |
| A path whose messages wait 40 ms for fuller packets reports that too | 2.5% | 0 to 18 | 0 of 14 |

The last four rows also had an early copy of slow requests, which was [dropped](wake-ups-and-copies.md). The first three of those
kept the window small until the shared delay had ended, which the last step made unnecessary. The median call in the overload took 1.6 s before, and under 0.6 s with the smaller window.

- **Gossip sustained the queue of 1 s.** Probes failed after 1 s, and suspicions and refutations raised gossip from 100 to 2,500 messages per second. Counting messages by kind showed that; tuning the pacer had not.
- **Single paths starved.** A path of 4 KB/s has few samples, so its rate fell far below its share, and its messages waited for up to 1 s.
  With the least interval, the shallow queue had 17 to 72 late calls of 6,900 instead of 34 to 89. The limit is 69.
- **Windows were unfair.** A node whose own paths had no backlog grew its window to 200 beside others at 12.
- A least interval of 60 or 120 ms without the smaller window tripled the timeouts or kept them, and lost the queue of 1 s. A faster increase for a path with a backlog gained nothing.

## What remains

- A link that drops without a queue, such as a policer, looks like random loss.
- At four times an uplink's capacity, up to 0.1% of the calls still time out, because a lost packet is repeated only after seconds.
- Behind a queue of 10 ms at 80% use, about 0.6% of the calls are late, so an unlucky seed can exceed 1%.
- After a blackout at 80% of the uplink's capacity, the first write to each cell also needs an election. Up to 5% of the calls are
  late until about 8 s after the boot.
- Paths with under four packets per second are not paced. Only the window and the retry budget bound their requests.
