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

The 5 s after a heal or a blackout are met on 108 and 120 boards, but not on 300 ([figures](../docs/performance.md#after-an-outage)). On 20 VMs, 3.8% of the cells took longer after the heal.
The longest queues were on two VMs that needed almost twice the CPU for the same work. Their boards stayed at their quota for 4 s, and retransmitted over 15 times as much as those of a fast VM. The profile was flat. [Counting the messages](large-heals.md) found the causes.

## The company

| Attempt, on 50 VMs | Result |
| --- | --- |
| 1 | The join collapsed. |
| 2, with `setup_requests_per_board=3` | Stopped, because the creation would have missed the start time. |
| 3, with 4 | Some creations were refused or unanswered for 60 s. We wrongly suspected admission; [many-cells.md](many-cells.md#bulk-creation) has the cause and its fix. |
| 4, with 2 | The setup ended over 20 s after the start time. |
| 5, with 2 | The load ran, and messages stayed open for a minute after it. The time limit that we had set ended the run during its verification, so it has no figures. |

On 24 boards with the same cells and load per board, the loss of two boards gave a failover of 4.2 s in the median and 8.5 s at worst, and 84% of the later messages were late.
[many-cells.md](many-cells.md) continues from there.

## Two release builds

docs/performance.md has the runs of c77c844. Just before them, be1b601 ran the same scenarios on the same VMs. It differs mainly by using mimalloc,
which [cost too much memory](hot-cell-capacity.md) with 2,000 cells per board. The two were not alternated, and 63 more VMs were busy during the later series.

| | be1b601 | c77c844 |
| --- | --- | --- |
| Device path: late after the fault, % | 0.45; 0.38; 0.41 | 0.81; 0.54; 0.93 |
| Its peak memory, MiB | 43.6; 42.6; 41.6 | 38.8; 38.5; 39.1 |
| Direct path: late after the fault, % | 0.01; 0.01; 0.01 | 0.02; 0.02; 0.01 |
| Worst answer after a partition of 300 boards, s | 3.12; 3.97; 3.11 | 3.61; 24.13; 4.60 |
| After a blackout, s | 3.47; 3.91; 3.51 | 3.91; 3.64; 3.40 |
| Hot cell's latency after a three-way partition, s | 2; 4 | 4.75; 5.5; 5.75 |
| After the worst heal of a ballot fight, s | 4; 6.25 | 5.5; 6.25; 4 |
| Overload runs with a second below 80%, of 12 | 1 | 3 |
| `loopback/devices`, times NATS | 19.9 | 15.3 |
| `boards-5/hot`, messages/s | 10,400 | 16,000 |

In the partition run of 24 s, one VM had half the idle time of two others before the fault, and none after the heal. Its boards got 3.4 of their 6 cores.
They then sent up to four times the packets of other boards, and stayed saturated until the load ended. The company fails in a similar way, so a saturated board's own retries are the next thing to study.

The company ran three times with a result, each on another build. All three verified every write.

| Build; VMs | Late before; after the fault | Errors after it | Failover: median; p99; worst | Peak MiB |
| --- | --- | --- | --- | --- |
| [The first](many-cells.md#the-first-result-on-1000-boards); 56 | 0.27%; 15.4% | 216,833 | 2.15; 6.31; 36.2 s | 63.6 |
| c77c844; 63 | 0.59%; 11.7% | 156,568 | 2.23; 5.24; 31.3 s | 62.7 |
| c77c844 with the saturation changes of 024a384, except its pause; the same 63 | 0.49%; 4.6% | 22,869 | 2.24; 5.16; 32.1 s | 65.0 |

Those changes cut the errors to a seventh, but neither met the failover limit nor stayed within 64 MiB, so they are not in the product.
