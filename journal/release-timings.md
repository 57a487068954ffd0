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

All twelve runs passed the check of durability and linearizability. The other cells' errors after the fault are [publishes to boards without power](hot-cell.md#errors-of-other-cells).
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

## b234732 against 0.3.0

Release builds of 41c42a3 and b234732 alternated three times on a 32-core VM, with no warm-up round. Each run executed the two commands under [120 boards](#120-boards),
then `scripts/time-paths target/release/cellswarm http`. The scenario files and both scripts are identical in the two commits, but each ran its own testbed and load generator.
b234732 contains mimalloc, which 9319b6a removed afterwards, so its CPU, throughput and memory figures may not hold for later commits.

The VM's host was busy in three runs. Its cores waited 1,354, 4 and 388 s in total during the runs of 0.3.0, and 335, 8 and 6 s during those of b234732.
That favors b234732 in the first and third rounds; only the second had little contention for both.

| Device path | 0.3.0 | b234732 |
| --- | --- | --- |
| Failed checks, of 8 | 2; 2; 2 | **1**; 0; 0 |
| Answers/s before the fault | 45,826; 47,432; 46,916 | 56,617; 47,988; 47,994 |
| Answers/s after | 41,763; 46,224; 45,864 | 48,009; 48,012; 48,015 |
| Late before, % | 87.73; 5.18; 87.58 | **39.51**; 0.29; 0.27 |
| Late after, % | 77.39; 21.38; 81.66 | 0.17; 0.18; 0.18 |
| Errors before | 28,907; 6,084; 33,554 | 568; 237; 217 |
| Errors after | 159,107; 27,760; 65,324 | 0; 0; 0 |
| Errors in the whole run, failover included | 222,959; 48,004; 122,621 | 10,985; 10,755; 10,545 |
| Median latency, ms | 1,057; 101; 840 | 76; 73; 73 |
| Worst failover, s | 3.80; 1.83; 3.13 | 1.33; 0.81; 1.24 |
| CPU per message, µs | 499; 474; 462 | 256; 227; 229 |
| Peak resident MiB | 33.7; 32.7; 33.0 | 39.7; 38.3; 39.8 |

The first run of b234732 **failed one "load held" check**. Before the fault it answered more than the offered 48,000/s, which suggests a backlog from the scenario's warm-up.
The host was busy in that run, but the cause was not isolated. Four figures are worse in every run than those of 807c5f1 above, which ran on another VM:
errors before the fault (0 there), late messages (0.11 to 0.12%), median latency (56 to 58 ms) and peak memory (at most 34.5 MiB).

| Hot cell in a busy site | 0.3.0 | b234732 |
| --- | --- | --- |
| Failed checks, of 10 | 5; 5; 5 | 0; 0; 0 |
| Hot cell: answers/s before the fault | 402; 1,430; 980 | 1,984; 1,985; 1,984 |
| Hot cell: answers/s after | 691; 893; 957 | 1,981; 1,981; 1,978 |
| Hot cell: late before, % | 99.91; 83.29; 91.55 | 0.57; 0.58; 0.59 |
| Hot cell: late after, % | 99.92; 97.55; 96.63 | 0.37; 0.28; 0.27 |
| Hot cell: errors before | 14,021; 3,931; 7,603 | 0; 0; 0 |
| Hot cell: errors after | 20,949; 15,747; 15,248 | 0; 0; 0 |
| Other cells: late before, % | 6.30; 2.05; 1.93 | 0.70; 0.73; 0.73 |
| Other cells: late after, % | 3.94; 1.77; 1.92 | 0.74; 0.72; 0.75 |
| Other cells: errors before | 679; 25; 69 | 22; 20; 22 |
| Other cells: errors after | 180; 44; 45 | 48; 45; 46 |
| Worst failover, s | 12.88; 21.60; 7.52 | 0.92; 0.80; 0.96 |
| CPU per message, µs | 2,680; 1,732; 1,960 | 593; 658; 703 |
| Peak resident MiB | 34.0; 34.0; 33.9 | 37.3; 37.2; 37.5 |

In all twelve site runs, the only checks that failed were "load held" and, for 0.3.0 with the hot cell, "failover".

| HTTP calls/s, samples of 2 s | 0.3.0 | b234732 | Change of the median |
| --- | --- | --- | --- |
| `add`, 1 connection | 918; 1,063; 1,059 | 1,130; 1,065; 1,127 | +6% |
| 1 connection, with message IDs | 832; 1,057; 1,071 | 1,101; 991; 1,052 | 0% |
| 16 connections | 7,604; 11,101; 10,543 | 11,423; 10,586; 10,065 | 0% |
| 64 connections | 15,617; 21,992; 21,903 | 23,894; 22,622; 22,986 | +5% |
| 256 connections | 17,912; 35,578; 34,055 | 34,418; 31,015; 32,376 | -5% |
| 256 connections, with message IDs | 17,054; 31,791; 28,322 | 35,497; 28,106; 31,085 | +10% |
| 256 connections, one cell | 22,169; 32,986; 33,669 | 33,687; 30,867; 31,266 | -5% |
| 64 connections to each node | 60,762; 55,822; 63,343 | 69,506; 55,314; 61,247 | +1% |
| `get`, 256 connections | 34,063; 40,635; 32,616 | 39,240; 32,397; 33,396 | -2% |

Every change of a median is smaller than the range of 0.3.0's runs. In the second round, b234732 was 6 to 20% slower in all four workloads with 256 connections,
and HTTP to one cell has a lower median for the third time, so a regression there remains possible. The only errors were 517 in the first run of 0.3.0, at 256 connections with message IDs.
The sampled node had 32 to 41 MiB of resident memory, against 26 to 33 MiB.
