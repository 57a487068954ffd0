# Version 0.4.0 against 0.3.0 and the baseline

Each comparison alternated the old and the new version three times on a 32-core AMD EPYC VM that ran nothing else. The tables list every run in order.

## 120 boards

The new version is 807c5f1. The old one is 41c42a3, which has the product code of 0.3.0 (c2601e9) and a testbed with the device path.
Each ran its own testbed, with the same scenario files. The newer load generator also has 53763b7, which keeps it from saturating itself.
A message is late if it fails or takes over 250 ms. "After" starts 5 s after the strip loss.

`scripts/site run scenarios/{site,device-path}.toml --set scale_factor=0.4` offers 48,000 messages/s for 40 s.

| Device path | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Failed checks, of 8 | 2; 2; 2 | 0; 0; 0 |
| Answers/s before the fault | 46,843; 42,035; 46,505 | 48,009; 47,995; 47,993 |
| Answers/s after | 45,834; 45,103; 45,650 | 48,006; 48,003; 48,000 |
| Late before, % | 12.52; 85.80; 32.86 | 0.12; 0.11; 0.11 |
| Late after, % | 25.78; 51.74; 26.65 | 0.11; 0.11; 0.11 |
| Errors in those two periods | 48,483; 143,009; 60,491 | 0; 0; 0 |
| Median latency, ms | 116; 389; 164 | 58; 56; 58 |
| Failover p99, s | 1.26; 2.41; 1.42 | 0.97; 0.90; 0.93 |
| Worst failover, s | 1.51; 3.69; 2.21 | 3.11; 3.08; 1.03 |
| CPU per message, µs | 478; 506; 487 | 344; 318; 352 |
| Packets per message | 9.3; 7.9; 8.9 | 5.1; 5.1; 5.1 |
| Bytes per message | 1,071; 971; 1,039 | 721; 720; 721 |
| Peak resident MiB | 32.8; 33.4; 32.6 | 34.3; 34.5; 34.2 |

`scripts/site run scenarios/{site,hot-cell-site}.toml` offers 2,000 messages/s to one cell and 4,000 to the others, for 35 s.

| Hot cell in a busy site | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Failed checks, of 10 | 5; 5; 4 | 0; 0; 0 |
| Hot cell: answers/s before the fault | 1,188; 1,432; 1,196 | 1,987; 1,985; 1,988 |
| Hot cell: answers/s after | 997; 1,118; 1,194 | 1,978; 1,978; 1,983 |
| Hot cell: late before, % | 89.88; 82.54; 85.55 | 0.25; 0.37; 0.23 |
| Hot cell: late after, % | 95.34; 92.97; 92.38 | 0.40; 0.38; 0.40 |
| Hot cell: errors in those two periods | 18,173; 15,200; 16,508 | 0; 0; 0 |
| Other cells: late before, % | 1.94; 2.29; 2.75 | 0.68; 0.72; 0.64 |
| Other cells: late after, % | 2.07; 1.85; 2.11 | 0.77; 0.77; 0.73 |
| Other cells: errors after | 72; 44; 43 | 42; 45; 41 |
| Worst failover, s | 5.59; 17.00; 2.13 | 1.01; 1.00; 2.13 |
| CPU per message, µs | 1,774; 1,644; 1,704 | 815; 791; 830 |
| Packets per message | 16.7; 16.5; 16.4 | 8.9; 8.8; 8.8 |
| Peak resident MiB | 34.0; 33.5; 33.9 | 34.0; 34.5; 33.7 |

All twelve runs passed the check of durability and linearizability. The cause of the other cells' errors after the fault was not examined.
The VM's host was busiest during the new version's first round and the old version's second: its cores waited 165 and 91 s in total, against 9 to 34 s otherwise.
Runs of 60 s or more, and `device-site.toml`, were not timed alternately.

## Loopback

The new version here is 7e12934. It precedes the last changes to admission under overload, and the return of a busy node to inline script runs.

### Against the baseline, 97faf2f

The driver of `scripts/compare-peers` ran with `--systems cellswarm:BINARY --rounds 1 --step-seconds 1.5 --scenarios NAME`. Both scenarios ran at the same time,
each on its own 8 cores. A wrapper removed the node flags that the baseline lacks.

| Held messages/s | Baseline | New | Change of the median |
| --- | --- | --- | --- |
| `loopback/uniform` | 61,287; 58,688; 58,688 | 61,287; 64,000; 64,000 | +9%, ranges overlap |
| `loopback/hot` | No result | 43,336; 56,200; 45,255 | Unknown |

In each run of `loopback/hot`, the baseline held 32,000/s, and the next step had not ended at the run's timeout of 75 s.
On another VM the baseline had held 61,287 to 69,792 ([baseline.md](baseline.md)), so a regression in this scenario is possible.

### Against 0.3.0, c2601e9

`scripts/time-paths BINARY http`, with the connection counts `1 1 1 256` instead of `1 16 64 256`. Each sample lasts 2 s.

| HTTP calls/s | 0.3.0 | New | Change of the median |
| --- | --- | --- | --- |
| `add`, 1 connection, three samples per run | 1,166, 1,120, 1,108; 1,012, 1,055, 1,019; 982, 1,001, 1,011 | 1,050, 1,100, 1,049; 872, 939, 1,031; 1,093, 1,159, 1,028 | +3% |
| 1 connection, with message IDs | 1,049; 1,013; 1,115 | 1,054; 1,047; 959 | 0% |
| 256 connections | 28,569; 31,065; 29,630 | 27,158; 26,200; 32,312 | -8% |
| 256 connections, with message IDs | 26,344; 27,693; 24,876 | 27,930; 28,510; 30,696 | +8% |
| 256 connections, one cell | 33,316; 30,435; 34,117 | 29,749; 25,197; 36,338 | -11% |
| 64 connections to each node | 61,027; 60,609; 63,007 | 55,534; 55,354; 67,382 | -9% |
| `get`, 256 connections | 37,777; 39,988; 37,925 | 30,665; 27,505; 38,213 | -19% |

A sequential client shows no difference beyond the noise: its median is 3% higher and its mean 2% lower. Four concurrent workloads have a lower median.
In each of them the new version lost the first two rounds and won the third, so these runs neither show nor exclude a regression. A node has 1 to 4 MiB more resident memory.

So the final commit, 807c5f1, alternated four more times with c2601e9, one workload at a time:

| Per second | 0.3.0 | 807c5f1 | Change of the median |
| --- | --- | --- | --- |
| HTTP `add`, 1 connection | 1,051; 1,028; 1,064; 1,147 | 996; 1,056; 1,065; 1,052 | 0% |
| 256 connections | 28,136; 30,883; 23,018; 31,097 | 30,679; 25,217; 29,557; 34,659 | +2% |
| 256 connections, one cell | 30,447; 33,467; 29,628; 36,745 | 26,010; 28,699; 29,716; 33,223 | -9% |
| 64 connections to each node | 62,239; 54,447; 54,683; 64,317 | 54,218; 37,475; 61,090; 57,150 | -5% |
| HTTP `get`, 256 connections | 27,764; 34,500; 27,587; 34,255 | 33,876; 30,716; 37,239; 34,442 | +10% |
| `loopback/hot`, held | 47,258; 47,258; 64,000; 30,643 | 43,336; 58,688; 43,336; 51,536 | 0% |

All ranges overlap. The loss on `get` did not repeat. HTTP to one cell, and to all nodes, had a lower median in both sets, so a regression of 5 to 10% there is possible.

## Single runs of 861f352 on 120 boards

These have no old version for comparison. The first two ran at the same time, each on 16 cores of the VM. All three passed the check of durability and linearizability.

`scripts/site run scenarios/{site,hot-cell-site,ballot-fight}.toml` **failed 3 of 31 checks**, all after the partition that leaves no majority for 8 s.
The hot cell regained its rate 1.0 s after that heal, but its latency only after 20.5 s, a period that includes the next fault.
From 5 to 11.75 s after the heal it answered 3,742/s, with 69.27% late and 1,804 errors, and 1.43% of the other cells' messages were late.
After the other six heals, the rate returned within 3.0 s and the latency within 3.5 s. In the other periods, 0.28 to 0.64% of the hot cell's messages were late.

`scripts/site run scenarios/{site,hot-cell-site,three-way-partition}.toml` **failed 2 of 12 checks**. The hot cell regained its rate in 1.5 s and its latency in 9.25 s.
From 5 to 17 s after the heal it answered 2,464/s, with 27.74% late and 108 errors. All 11,354 affected cells passed the failover check, the slowest in 3.22 s.

In both runs the hot cell answered more than the offered 2,000/s while it was late, so it was draining the backlog of the partition.

`scripts/site run scenarios/{site,peak-rate}.toml --set scale_factor=0.4` passed all 8 checks. It answered 80,039/s before the strip loss and 80,006/s after,
with 0.00% late and no error. The worst failover took 1.22 s, a message took 186 µs of CPU, and the peak resident memory was 36.5 MiB.
