# Large runs of 0.4.0

## The question

One 32-core VM shows that 24 boards hold 400 messages/s each through a strip loss. It cannot show the same
for a site or for the company: 300 boards have 60 cores of quota, and 1,000 have 200. Two costs could grow
with the swarm. A device's board forwards to any host, so its datagrams get emptier as the hosts get more.
And a failed strip's load goes to its neighbors, not to every board.

So: do 300 boards hold 120,000 messages/s on the device path, and 1,000 boards 400,000 on the direct path?
The quotas, the load generators and the tunnel between machines need about 20 and 50 VMs of 8 cores.

## The device path

All six runs held. The first three are of 807c5f1, and the others of 861f352. The later changes to admission, script batches and patterns were not run on this scale.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Late before the fault, % | 0.68 | 0.87 | 0.47 | 0.60 | 0.48 | 0.70 |
| Late after it, % | 0.63 | 0.60 | 0.53 | 0.65 | 0.70 | 0.58 |
| Worst failover, s | 1.80 | 1.53 | 1.42 | 1.46 | 1.79 | 1.72 |
| CPU per message, µs | 363 | 359 | 359 | 355 | 350 | 347 |

A message takes 5.2 packets, against 5.1 on 120 boards, so the first cost does not grow.

## A mass join collapsed

The first swarm of 1,000 boards never formed, and one of 300 took 149 s. Each unjoined node repeats its first handshake packet about six times a second per join address, and
each copy cost that address a key exchange. By our estimate that was 4,500 a second against a capacity of 1,000, behind a socket buffer longer than the handshake's timeout.
Starting the boards over 25 s avoided it. A node now answers 100 such packets a second, and 1,000 boards that start together are initialized in 70 s.

## Heals are slower on 300 boards

The 5 s after a heal or a blackout are met on 108 and 120 boards, but not on 300 ([figures](../docs/performance.md#after-a-partition-or-a-blackout)). On 20 VMs, 3.8% of the cells took longer after the heal.
The longest queues were on two VMs that needed almost twice the CPU for the same work. Their boards stayed at their quota for 4 s, and retransmitted over 15 times as much as those of a fast VM. The profile was flat. This is not fixed.

## The company

| Attempt, on 50 VMs | Result |
| --- | --- |
| 1 | The join collapsed. |
| 2, with `setup_requests_per_board=3` | Stopped, because the creation would have missed the start time. |
| 3, with 4 | Some creations were refused or unanswered for 60 s. We suspect that admission never selects a large payload while small ones wait. This is not fixed. |
| 4, with 2 | The setup ended over 20 s after the start time. |
| 5, with 2 | The load ran, and messages stayed open for a minute after it. The time limit that we had set ended the run during its verification, so it has no figures. |

On 24 boards with the same cells and load per board, the loss of two boards gave a failover of 4.2 s in the median and 8.5 s at worst, and 84% of the later messages were late.
