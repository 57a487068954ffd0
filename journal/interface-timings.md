# Timings of every interface

## Questions for quiet machines

Is any ratio to etcd and NATS worse than that of 0.4.0, and is any interface slower than in 0.5.0? A machine with other load varies by more than such differences.

All runs used plain release builds of 0.5.0 and c4a88e2 on 8-core VMs.

## Interfaces

`tests/benchmarks/interfaces.py` ran three times with each build, alternately, on one VM. It has 60 cases, with sizes and shapes that no code was tuned to. Both builds had the new client libraries.
A sequential case is the median of 11 to 31 calls. The table has every run of the cases that differ most, and of the largest inputs, in ms.

| Case | 0.5.0 | c4a88e2 |
| --- | --- | --- |
| HTTPS, echo of 20 bytes | 1.3; 1.5; 0.8 | 0.9; 1.9; 0.8 |
| HTTPS, echo of 450 KB | 9.4; 10.2; 9.4 | 9.1; 11.5; 8.5 |
| Python, echo of 450 KB | 11.1; 10.5; 9.0 | 9.2; 12.3; 9.9 |
| Python, 3,000 new cells from 32 threads | 3,119; 4,201; 2,438 | 2,959; 3,183; 2,496 |
| TypeScript, put of 20 bytes | 2.4; 2.6; 1.5 | 1.7; 2.5; 2.1 |
| TypeScript, put of 240 KB | 18.9; 20.3; 13.0 | 17.5; 18.8; 17.8 |
| Rust, rewrite of 48 KiB | 3.6; 3.6; 3.1 | 3.4; 4.1; 3.1 |
| `call`, echo of 450 KB | 29.8; 28.5; 22.3 | 24.5; 29.8; 26.5 |
| MQTT over TLS, one publish of 20 bytes at QoS 1 | 1.1; 1.1; 0.8 | **1.5; 1.8; 1.2** |
| One of 62 KB | 1.5; 1.5; 1.2 | **2.1; 2.0; 1.7** |
| 3,000 of 20 bytes | 410; 462; 342 | 438; 427; 417 |
| 1,000 of 20 bytes at QoS 2 | 144; 228; 161 | 151; 196; 151 |
| 20 times 50 events to one subscriber | 164; 178; 132 | 161; 114; 152 |
| 30 events to 40 subscribers | 493; 536; 410 | 559; 489; 452 |
| 5,000 sends of 20 bytes to one cell | 248; 292; 230 | 226; 218; 178 |
| 900 sends of 7 KB to 30 cells | 280; 426; 252 | 401; 443; 292 |
| A chain of 150 sends | 135; 151; 100 | 157; 157; 125 |
| 240 timers of one cell that are due together | 82; 92; 79 | 78; 83; 76 |
| 2 timers in each of 1,500 cells | 41; 46; 47 | 39; 43; 41 |
| Backup of 6,000 small cells | 1,163; 1,185; 1,825 | 1,573; 1,486; 1,222 |
| Their restore | 1,538; 1,598; 3,340 | 2,401; 1,773; 1,640 |
| Backup of 150 cells of 240 KB | 315; 351; 579 | 362; 414; 350 |
| Their restore | 1,113; 1,260; 1,251 | 1,142; 1,288; 1,456 |
| Backup of 3 cells | 150; 152; 146 | **185; 171; 171** |

The ranges overlap except in the bold rows, and for 5,000 sends. A single publish lost 0.3 to 1.0 ms in all nine pairs. With 2,000 publishes to ten cells on a busy machine, the
medians differed by about 0.15 ms, less than the cells did among themselves. The cause was not found. Python limits the cases with many threads or messages.

**The worst gap** on the nodes' side was that of many timers in one cell: 330 µs per firing, against 45 for a send. Each firing decoded all of its cell's timers six times.
Three of those passes change nothing unless a timer has failed, is a cron timer or is from another timeline, and are now skipped. In three alternating runs, 240 timers then took 39, 38 and 39 ms, against 80, 78 and 68. The cost is still quadratic, within the limit of 256 timers.

## Peers

The driver of `scripts/compare-peers` ran one round of all 23 scenarios, with both builds, on four VMs. The first three columns are thousands of held messages/s. One step of a search is 4%.

| Scenario | c4a88e2 | 0.5.0 | Better peer | Ratio | Documented for 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| `loopback/devices` | 36.4 | 28.1 | 1.8 | 19.86 | 15.32 |
| `loopback/uniform` | 76.1 | 61.3 | 18.2 | 4.17 | 3.83 |
| `loopback/zipf` | 98.7 | 72.9 | 41.5 | 2.37 | 2.37 |
| `loopback/reads` | 159 | 128 | 43.3 | **3.66** | 4.17 |
| `loopback/large` | 32.0 | 28.1 | 7.7 | 4.17 | 2.59 |
| `loopback/hot` | 64.0 | 53.8 | 535 | **0.11** | 0.17 |
| `boards-5/devices` | 10.8 | 13.5 | 0.9 | **11.81** | 16.70 |
| `boards-5/uniform` | 23.6 | 23.6 | 8.7 | 2.70 | 2.70 |
| `boards-5/zipf` | 29.3 | 29.3 | 16.0 | **1.83** | 1.91 |
| `boards-5/reads` | 108 | 108 | 21.7 | **4.96** | 5.65 |
| `boards-5/large` | 21.7 | 21.7 | 8.0 | 2.70 | 2.70 |
| `boards-5/hot` | 10.8 | 11.3 | 43.3 | **0.25** | 0.35 |
| `boards-15/uniform` | 48.0 | 48.0 | 8.5 | **5.65** | 6.44 |
| `boards-15/zipf` | 62.2 | 65.0 | 13.1 | 4.75 | 4.17 |
| `boards-15/reads` | 109 | 114 | 33.9 | 3.22 | 2.70 |
| `boards-15/large` | 48.0 | 48.0 | 10.5 | 4.55 | 4.55 |
| `boards-15/hot` | 11.5 | 11.5 | 44.0 | **0.26** | 0.27 |

Eight ratios are lower than documented. In `loopback/reads`, `loopback/hot`, `boards-5/reads` and `boards-15/uniform` our rate is equal, higher or within its earlier range, and the peer was faster.
`boards-5/zipf` and `boards-15/hot` are one step lower. The [sender log](sender-log.md) then raised the two hot cases on boards to 18.2 and 16.3, ratios of 0.42 and 0.36.
`boards-5/devices` looked like a regression, but its VM had lost CPU time. On another, both builds held 13.5 and not 15, twice each.

The failover ratios are 3.3 to 4.3. Only `boards-15/kill` is clearly lower, 3.3 against 4.2, and `loopback/stop` 3.7 against 4.1: etcd was faster, and we took 0.31 and 0.30 s.
