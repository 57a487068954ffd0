# A failed peer costs a bounded amount

## Problem

At a site's usual load on 120 boards, 0.3.0 answered a median of 5.95 s and at worst 14 s after a three-way partition healed. After a blackout,
601 of 21,274 requests had no answer within 60 s, and 48% of the publishes were still late 5 to 17 s after the last board had returned.

The simulator shows the cause (`outages::`, 24 nodes, 100 cells and 33 messages/s each). The figures are messages to peers per second and node.

| | In service | First 5 s of a partition | Next 10 s | 5 s after the heal | First two nodes after a blackout | Worst answer after the heal; the blackout |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 373 | 2,831 | 2,687 | 5,173 | 12,914 | Over 5 s; 4.2 s |
| After | 373 | 841 | 324 | 1,892 | 461 | 2.4 s; 2.1 s |

Each waiting request went from replica to replica. Each of those campaigned for 600 ms, with a pre-vote every 30 ms. The request also searched, and wrote
to the directory, and that write did all the same again. The retry budget covered the ingress's own messages, but not the work that they caused.
Apart from any request, each replica without a majority asked about once a second whether its cell had moved.

## Choice

One predicate, `can_reach_majority`, stops all of them. The parts were built and measured together.

- A follower without a majority does not campaign, and an idle host without one runs nothing. That host keeps its ballot, but stops claiming the cell.
- The ingress suspends a request that every reachable replica has refused. It watches the missing peers instead of the requests.
- Suspended requests take turns at a real attempt, because the cell may have moved or have a majority that this node cannot see.
- A search asks the directory only after a node has reported no record, or after an earlier search found nothing.

Rejected without building: waiting for gossip, which would add its convergence to every heal; and suspending before the first attempt, which would
cut off a cell whose host reaches replicas that the ingress cannot.

After a heal on 48 real boards, sessions and subscriptions made about 23,000 reads beside 4,343 first requests to cells. They are committed work, and had
seven of eight turns at admission: the median first answer took 2.96 s. They now alternate with calls. With that and other speed work, 108 boards and a hot cell had a median of 2.74 s and a worst time of 3.86 s.

## Devices after a blackout

In the run of 0.3.0, three boards were still refusing load at the end, 25 s after the others had recovered. Devices connect to whichever board answers
first, and never leave one that answers their pings.

| Option | Result |
| --- | --- |
| Refuse connections while congested | Not built. A board is idle when the devices arrive, because no cell has a majority yet. |
| Close connections while congested | Not built. It runs wills and disconnects relays, and a device with one address comes straight back. |
| Accept 48 and 2 more per second, until half of the members are alive | 48 boards: median 0.96 s, worst 6.55 s. |
| The same until three quarters are alive, for at most a minute | Chosen. 60 boards: median 0.68 s, worst 2.48 s. 108 boards: 0.66 s and 2.84 s. |

The last two rows are not comparable. The testbed at first also timed cells that lost their majority again and regained it just before the limit. That explains
a worst time of 5.81 s on 108 boards, whose slow answers all followed one later takeover, and it may explain the 6.55 s too.

## Takeovers made disks count as stalled

The overload test on real processes had failed once with a failover of 5.35 s. With a load of three times the measured capacity it took 17.7 s, and the nodes
resigned their cells with `DiskUnhealthy` for another minute. A follower keeps no value in memory, and a busy cell has an entry in every commit. Its new host read
them with one system call each. A load that took over a second counted as a stalled disk, so the node resigned everything, and the next node had to load that too.

The load thread now reads all waiting values in one pass over each file, smallest first, and reports its progress. Its share of the CPU 3 to 6 s after the fault fell from 14% to 0.5%,
and the failover took 3.4 s.

## Detection under load

Under overload a ping takes about 200 ms, and every timeout was multiplied by six. On 10 boards at 15 times the nominal rate:

| Timeouts | Worst failover | Typical goodput |
| --- | --- | --- |
| One step per 40 ms of round trip | 1.67 s | 9,200/s |
| One step per 100 ms | 1.31 s | 7,400/s; a quarter of the hosts' work was duplicates |

So retransmissions keep the long timeouts, and only the detection of a failure became shorter: 200 ms plus two round trips.

## Goodput after a strip loss

`fault_28` requires that each second has half of the survivors' share of the goodput. The table has the mean of that ratio for the worst second, on 8-core VMs in the dev profile.

| Binary protocol | Runs | Ratio | Failed runs |
| --- | --- | --- | --- |
| A larger window | 9 | 0.56 | 1 |
| At most one proposal in 200 ms | 9 | 0.55 | 1 |
| Pauses between reads, and fewer refusals past the gate | 9 | 0.59 | 1 |
| **The gate always offers an eighth of the free window** | 18 | 0.64 | 1 |

We first blamed the cost of refusals, but profiles before and after the fault showed the same share for them. The likely cause is that refusals for the failed hosts' cells closed
the gate for every cell, so that the window was nearly empty and batches were small. A larger `tcache_count` in glibc gained nothing.

Over MQTT, 6 of 9 runs failed, at ratios down to 0.09. A script that had waited for the worker to drain was then sent to the worker again, so the node never returned to batches.
With that fixed, 2 of 8 failed, at 0.34 and 0.49. A batch's timeout of 3 ms was also shorter than one pause by the CPU quota, and is now 15 ms. Then 1 of 12 failed. Both tests can therefore still fail.

In the simulator, merging changes for 120 ms on a congested host raised the worst second after a heal from 2,278 to 2,498 messages, and cut the worst answer after a blackout from 5.12 s to at most 3.11 s.
