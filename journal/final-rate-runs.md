# Target B and the usual load with the last builds

## Questions for several machines

Written before the runs. One machine has no tunnel, too few boards for a strip, and too much other load for a count of late messages.

1. Does target B still have verdicts of degradation, or another regression, since the last full-size run? 96 boards on 8 VMs answer that.
2. What does a smaller padding budget cost in late messages at the usual load, and does it reach 8 GB a day?
3. Do both forms of target B hold at full size on VMs that get their CPU time?
4. Is any ratio to etcd and NATS worse than that of 0.5.0 in the same rounds?

## No regression

Profiles of a plain build of ccd77682 on one machine, in % of a node's samples. No function in user space has over 2.1%, and none of the features since the [last profile](cpu-per-message.md) appears, except the rollback witness with 0.3%.

| | 800/s per board | Usual load |
| --- | --- | --- |
| Event loop, user space | 49 | 47 |
| Sending UDP and TCP, with the emulated switch | 20 | 21 |
| Its other system calls, mostly to sleep and to receive | 10 | 11 |
| Script process | 12 | 9 |
| Storage threads, with the emulated card | 8 | 9 |

Its profile-guided build then ran target B on 96 boards and 8 VMs for 170 s, with 8 boards lost at 70 s. 0.05% were late before the fault and 0.07% after it, at 158 µs per message, and no board had a verdict.

## A commit starts with the last batch before its time

At the usual load the wear budget permits a commit every 46 ms, and the event loop passes records on every 10 ms. So a commit had waited 5 ms on average after its last record had joined it.
Now a batch that arrives in the last 10 ms starts it. The bucket keeps the debt, so the number of commits is the same.

`device-site` on cards for 50 s, on 48 boards. Each of four pairs of VMs ran all variants, in rotating order, with one build without link-time optimization. The switches were not committed.

| Variant | p50, ms | Late, % | Commits per second | % of the quota |
| --- | --- | --- | --- | --- |
| Before | 68.1; 64.3; 64.5; 66.1 | 0.70; 0.68; 0.80; 0.72 | 21.7 | 21.5; 21.0; 19.9; 21.6 |
| **With the last batch** (kept) | 63.2; 61.2; 58.4; 61.4 | 0.71; 0.71; 0.66; 0.75 | 21.8 | 22.5; 21.2; 17.8; 21.0 |
| Also a pause of 15 ms | 67.1; 68.1; 68.1; 66.1 | 0.77; 0.72; 0.72; 0.73 | 21.8 | 19.4; 19.8; 18.8; 18.0 |

It gains 4.7 ms. The late messages differ by less than their noise. The longer pause would spend that gain on 8% less CPU, which still misses 15%. It would also apply to target C, which has CPU to spare and no margin in latency, so it was not kept.

## A smaller padding budget

The same scenario for 210 s with the plain build of ccd77682, one run each on its own pair of VMs. Wear is that of the last 90 s.

| `--wear-budget-gb-per-day` | GB a day | p50; p99, ms | Late, % | Commands over 250 ms after the publish, % | Over 75 ms from the ingress, % |
| --- | --- | --- | --- | --- | --- |
| **7** | 9.5 | 64; 170 | 0.69 | 0.26 | 2.9 |
| 5.5 | 8.0 | 74; 197 | 0.74 | 0.52 | 4.5 |
| 4.5 | 7.1 | 76; 203 | 0.75 | 0.69 | 11 |
| 3.5 | 6.8 | 86; 226 | 0.80 | 0.67 | 67 |

Two runs of 1,020 s with b37f41a7 confirm that. They had 24 boards each, at the same time on one loaded machine. Both failed the check of windows around 600 s, with 1.74 and 1.18%.

| Budget | GB a day: whole run; from 120 s | Late, % | Commands over 250 ms, % |
| --- | --- | --- | --- |
| **7** | 9.8; 9.5 | 0.68 | 0.22 |
| 4.5 | 7.3; 6.9 | 0.75 | 0.82 |

So 4.5 meets the goal of 8 GB, and 5.5 just reaches it. That is less wear than [we had computed](flash-wear.md#bytes-that-buy-no-latency). Either makes 7 to 10% more messages late, and at least twice as many commands.
A commit with an event can then borrow 21 or 36 ms instead of 49. On 300 boards 0.77% are late already, of the permitted 0.8%. Lateness wins, so the default stays.

## Several hot cells

A host handed over all but the busiest of its hot cells after 1.5 s of congestion. The wait protects against cells that move back and forth, but no member accepts a second hot cell, so these cannot. They now move in the first congested pass.

A simulation of that case then showed a worse one. A cell counted as hot if its host *served* it 500 times a second, and as movable if its queue was short. A host that serves four overloading cells less often
found none of either kind, and stayed saturated. A cell with a backlog and over a sixteenth of the host's messages now counts too, after the 1.5 s.

The simulation sends 800 messages/s to each of four cells of one host for 20 s. The table has the seconds until under 2% are late, as the range of six seeds.

| CPU time of a run | Before | Without the wait | Also with slower cells |
| --- | --- | --- | --- |
| 0.4 ms | 2.5 to 6 | 1 to 4 | 1 to 4 |
| 0.55 ms | 13 to over 20 | 2.5 to over 20 | 2.5 to 7.5 |
| 0.8 ms | Over 20 | Over 20 | 3 to 7 |

The test's first form, with 0.5 ms, also passed without the second change. It now has 0.8 ms.

`several-hot-cells.toml` now passes every check. In three runs of b37f41a7 on one VM, 0.03% of the messages were late, and 0.38, 0.34 and 0.73% of the commands, where 1.6 to 3.8% had been.
The first second is still late, which an expected-to-fail test shows.

## Choosing the VMs

36 VMs first ran 12 boards each at 800/s per board for 30 s. Five had 19 to 51% steal time and a fixed task of 12 to 18 ms, and **1.67% of that run's messages were late.** Six more had 8 to 15%.
The full-size runs below have the other 25, with at most 4.7% and 3.5 to 7.5 ms. So they show boards that get their CPU time, and not a random sample of VMs.

## Target B

8c976ad7, built by `scripts/build-release`. 300 boards on 25 VMs, 240,000/s for 600 s, and a strip lost at 300 s. All 145 million acknowledged writes were verified, and no subscribed relay missed one of 1.4 million commands.

| Late before; after the fault | Windows held | Worst window | Worst failover | µs per message | Peak MiB | GB a day |
| --- | --- | --- | --- | --- | --- | --- |
| 0.06; **1.50%** | 465 of 571 | **4.77%** | 1.56 s | 157 | 48.4 | 45 |

**It is missed.** Until 470 s, with the strip down, no period of 10 s outside the failover had over 0.21% late. One VM then lost 57 to 66% of its time to other tenants, in nine of the last 13 periods:

| Steal time of that VM | Periods | Its fixed task, ms | Late, %: all messages | Its devices' | The other VMs' devices' |
| --- | --- | --- | --- | --- | --- |
| 41 to 50% | 5 | 5 to 36 | 0.08 to 0.76 | 0.2 to 8.8 | 0.08 to 0.57 |
| 57 to 66% | 9 | 22 to 66 | 3.4 to 5.8 | 65 to 99 | 0.3 to 2.2 |

What stands in the way is that VM. It had 4% of the devices, and was idle for under a tenth of the time. Its load generator sent up to 1.6 s late, which counts as latency, and no node can shorten that.
Its boards had 24 of the run's 32 verdicts, so their cells left and there was no cascade. Shedding devices could not help, because the testbed's devices reconnect to boards of their own VM.
The other devices were still over 1% late in four of those periods, while cells moved or packets passed that VM's tunnel; the two causes were not separated.

Limits at the measured cost per message, for 143875324 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 65 | 393 | 366427 |
| Sending, % of the link | 48 | 288 | 500048 |
| Receiving, % of the link | 53 | 318 | 452113 |
| Card busy, % of the time | 17 | 101 | 1424754 |

Per board, 0 to 60 s; 540 to 600 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 61; 68 | 68; 78 | 74; 94 | 73 (23); 102 (2) |
| Of that, the script | 7; 8 | 8; 9 | 10; 10 | 73 (23); 59 (9) |
| Of that, main | 48; 53 | 53; 61 | 58; 77 | 73 (23); 102 (2) |
| Of that, storage-commit | 4; 4 | 4; 5 | 5; 8 | 22 (22); 182 (7) |
| Of that, maintenance | 1; 3 | 2; 4 | 2; 8 | 72 (22); 82 (7) |
| Sending, % of the link | 46; 49 | 49; 59 | 54; 68 | 242 (17); 251 (1) |
| Receiving, % of the link | 51; 54 | 53; 65 | 57; 71 | 242 (17); 102 (2) |
| Card busy, % of the time | 16; 17 | 16; 19 | 18; 20 | 250 (0); 86 (11) |
| Periods of 10 ms that exhausted the quota, % | 3; 5 | 8; 21 | 17; 71 | 272 (22); 82 (7) |
| Waiting for reads, % of the time | 0; 1 | 0; 2 | 0; 4 | 128 (3); 82 (7) |
| Syncing, % of the time, summed over threads | 75; 76 | 78; 79 | 81; 83 | 153 (3); 153 (3) |

Phases of 29378 complete traces, of 29378 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 5.2 | 151.5 | 21% |
| Waiting at the ingress | 0.0 | 129.2 | 10% |
| Ingress to host | 9.9 | 78.0 | 13% |
| Host's queue, load and handler | 0.7 | 16.2 | 2% |
| Replication and syncs | 40.4 | 75.6 | 16% |
| Host to ingress | 9.4 | 30.1 | 15% |
| PUBACK to the device | 2.7 | 116.4 | 23% |
| Sum | 68.3 | 597.0 | |

Boards are busy for two thirds of their quota, so the run is within twice the limit of the links. Over half of the slowest 1% are from the starved VM's devices.

## Target B again

The question: was that VM all that stood in the way? b37f41a7 ran the same scenario on 25 new VMs, the fastest of 30 in a probe of 12 s. All 145 million acknowledged writes were verified, and no connected relay missed a command.

| Late before; after the fault | Windows held | Worst window | Worst failover | µs per message | Peak MiB | GB a day |
| --- | --- | --- | --- | --- | --- | --- |
| 0.13; **1.41%** | 470 of 571 | **5.58%** | 1.77 s | 162 | 51.0 | 45 |

**It is missed again, and other tenants explain only a part.** No VM lost more than 10.7% of the run. The two with the most steal time, 10.7 and 5.9%, had the most late messages as ingresses, 1.9 and 5.8%; the steal time of single periods was not examined.
But the site never became quiet after the fault. It had no takeover in the 300 s before it, and 600 to 3,100 in every 30 s afterwards. The late periods, from 360 and 540 s, had most of them.
The busiest tenth of the boards then used 84 to 89% of their quota. Whether the hand-overs cause the late messages or only follow them was not traced, and is the next step.

Limits at the measured cost per message, for 143914163 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 68 | 406 | 354611 |
| Sending, % of the link | 48 | 289 | 497467 |
| Receiving, % of the link | 53 | 320 | 449865 |
| Card busy, % of the time | 17 | 101 | 1421873 |

Per board, 0 to 60 s; 540 to 600 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 62; 72 | 70; 84 | 76; 89 | 22 (22); 228 (3) |
| Of that, the script | 8; 8 | 9; 10 | 10; 11 | 228 (3); 228 (3) |
| Of that, main | 49; 56 | 55; 65 | 60; 72 | 22 (22); 220 (20) |
| Of that, storage-commit | 4; 4 | 4; 5 | 5; 6 | 153 (3); 153 (3) |
| Of that, storage-load | 0; 0 | 0; 1 | 0; 2 | 299 (24); 76 (1) |
| Of that, maintenance | 1; 3 | 2; 4 | 2; 6 | 112 (12); 99 (24) |
| Sending, % of the link | 46; 50 | 49; 59 | 54; 69 | 242 (17); 217 (17) |
| Receiving, % of the link | 51; 55 | 53; 64 | 57; 71 | 22 (22); 217 (17) |
| Card busy, % of the time | 15; 17 | 16; 19 | 18; 21 | 250 (0); 256 (6) |
| Periods of 10 ms that exhausted the quota, % | 3; 10 | 8; 33 | 20; 54 | 122 (22); 228 (3) |
| Waiting for reads, % of the time | 0; 2 | 0; 3 | 0; 5 | 114 (14); 76 (1) |
| Syncing, % of the time, summed over threads | 75; 75 | 77; 78 | 82; 84 | 250 (0); 73 (23) |

Phases of 29800 complete traces, of 29800 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 5.5 | 89.1 | 14% |
| Waiting at the ingress | 0.0 | 178.0 | 16% |
| Ingress to host | 9.8 | 57.6 | 16% |
| Host's queue, load and handler | 0.7 | 17.0 | 3% |
| Replication and syncs | 40.3 | 83.2 | 24% |
| Host to ingress | 9.4 | 50.1 | 12% |
| PUBACK to the device | 2.9 | 51.0 | 15% |
| Sum | 68.6 | 526.0 | |

## With rules

b37f41a7, built by `scripts/build-release`, at 360,000/s for 600 s. A new VM replaced the starved one. The mean steal time was 2.3%, and the highest of any VM in 10 s was 35%.
All 218 million acknowledged writes were verified, and no subscribed relay missed one of 2.2 million commands.

| Late before; after the fault | Windows held | Worst window | Worst failover | µs per message | Peak MiB | GB a day |
| --- | --- | --- | --- | --- | --- | --- |
| 0.03; 0.06% | **571 of 571** | 0.10% | 1.69 s | 111 | 47.2 | 64 |

**It is held.** The run still had 41 verdicts of degradation and 6,000 takeovers beside those of the lost strip. 38 of the verdicts were on the VM with the slowest fixed task, 9.7 ms.

Limits at the measured cost per message, for 215930823 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 70 | 417 | 517307 |
| Sending, % of the link | 35 | 208 | 1038186 |
| Receiving, % of the link | 44 | 263 | 820521 |
| Card busy, % of the time | 22 | 130 | 1659533 |

Per board, 0 to 60 s; 540 to 600 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 65; 71 | 74; 80 | 80; 88 | 257 (7); 282 (7) |
| Of that, the script | 9; 9 | 10; 10 | 11; 12 | 257 (7); 72 (22) |
| Of that, main | 49; 54 | 57; 61 | 60; 66 | 282 (7); 82 (7) |
| Of that, storage-commit | 4; 4 | 5; 5 | 6; 6 | 94 (19); 283 (8) |
| Of that, storage-load | 0; 0 | 0; 0 | 0; 1 | 299 (24); 83 (8) |
| Of that, maintenance | 2; 4 | 2; 5 | 3; 7 | 257 (7); 233 (8) |
| Sending, % of the link | 32; 37 | 33; 41 | 34; 48 | 63 (13); 72 (22) |
| Receiving, % of the link | 41; 47 | 42; 52 | 44; 56 | 230 (5); 71 (21) |
| Card busy, % of the time | 20; 22 | 20; 23 | 20; 26 | 39 (14); 254 (4) |
| Periods of 10 ms that exhausted the quota, % | 5; 8 | 11; 17 | 27; 48 | 133 (8); 58 (8) |
| Waiting for reads, % of the time | 0; 2 | 0; 2 | 0; 4 | 283 (8); 254 (4) |
| Syncing, % of the time, summed over threads | 91; 93 | 92; 95 | 94; 99 | 280 (5); 69 (19) |

Phases of 28930 complete traces, of 28930 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 5.8 | 45.0 | 23% |
| Waiting at the ingress | 0.0 | 0.7 | 0% |
| Ingress to host | 0.1 | 9.3 | 6% |
| Host's queue, load and handler | 0.6 | 5.6 | 0% |
| Replication and syncs | 40.5 | 56.9 | 43% |
| Host to ingress | 0.1 | 6.2 | 2% |
| PUBACK to the device | 1.1 | 26.6 | 25% |
| Sum | 48.3 | 150.2 | |

## The usual load

`device-site` on cards for 210 s, with the same build and VMs. The starved VM still had 57% steal time.

| Figure | Target | Measured |
| --- | --- | --- |
| Late | 0.8% | 0.77%; 0.82% in the worst 30 s |
| From a reading's arrival at its ingress to its relay, p99 | 150 ms | Under 150 ms: of 21,258 commands, 1.22% took over 125 ms and 0.51% over 150 |
| CPU, of the quota | 15% | **15.5%.** The starved VM's boards used 36%, and the others 14.7%; each VM's median board 13 to 17%. |
| Written per board and day | 8 GB | **11.1 GB,** and 9.5 in the last 120 s |

The CPU was 17.5% before. No change since then saves that much, so the cause is probably faster VMs with fewer boards each. What stands in the way of the wear is the [cost in late messages](#a-smaller-padding-budget).

Limits at the measured cost per message, for 2098306 answers in 210 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 16 | 33 | 64402 |
| Sending, % of the link | 5 | 10 | 209486 |
| Receiving, % of the link | 4 | 9 | 227633 |
| Card busy, % of the time | 5 | 11 | 192913 |

Per board, 0 to 60 s; 150 to 210 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 15; 15 | 17; 18 | 42; 39 | 232 (7); 232 (7) |
| Of that, the script | 1; 1 | 2; 2 | 5; 5 | 107 (7); 107 (7) |
| Of that, main | 11; 11 | 13; 14 | 29; 28 | 232 (7); 232 (7) |
| Of that, storage-commit | 2; 2 | 2; 2 | 6; 6 | 232 (7); 232 (7) |
| Of that, maintenance | 0; 0 | 0; 0 | 1; 1 | 257 (7); 207 (7) |
| Sending, % of the link | 5; 5 | 5; 5 | 7; 6 | 250 (0); 276 (1) |
| Receiving, % of the link | 4; 4 | 5; 5 | 13; 6 | 232 (7); 232 (7) |
| Card busy, % of the time | 6; 5 | 6; 5 | 7; 5 | 232 (7); 111 (11) |
| Periods of 10 ms that exhausted the quota, % | 0; 0 | 0; 0 | 9; 9 | 232 (7); 232 (7) |
| Syncing, % of the time, summed over threads | 28; 27 | 28; 27 | 30; 28 | 107 (7); 61 (11) |

## Faults at the usual load

8c976ad7 as above, on the six VMs with more steal time. One run each, with 300 boards on cards. Every check passed.

| Scenario | Late after the fault, % | Worst failover, s |
| --- | --- | --- |
| `device-site`, `strip-loss` | 0.75 | 0.77 |
| `device-qos-0` | 0.40 of the commands | |
| `two-strips` | Under 0.01 | 1.48 |
| `reboot-wave` | Under 0.01 | 1.13 |
| `uneven-labels` | 0.03 | 1.72 |
| `repair` | 0.01. Every cell has five voters 23 s after the grace period, and the last move ends within 147 s. | 0.79 |

`hot-cell-site` ran three times with each kind of fault, on 120 boards without cards and three of those VMs:

| Fault | Result |
| --- | --- |
| The host's strip | 0.14; 0.10; 0.12% late before it, and 0.25; 0.14; 0.21% after. The worst failover takes 0.72; 0.70; 0.87 s. |
| `three-way-partition` | The hot cell's rate is back after 0.75; 1.25; 0.75 s, and its latency after 1.75; 2.25; 1.75 s. The worst cell answers after 2.18; 1.78; 1.98 s. |
| `ballot-fight` | After the worst heal, the rate is back after 0.25; 0.5; 0.25 s, and the latency after 5; 4; **6.75** s, which fails that check. One VM had 27; 19; 27% steal time. |

## Against 0.5.0

Three VMs each ran `target-b-small` with 18 boards for 20 s at rising rates, without a fault, alternately with a plain build of 83e167f and the profile-guided b37f41a7. The steps were 120 messages/s per board.

| VM | Highest held rate per board: 0.5.0; new | Late at the next step, % | Ratio | p50 at 800/s, ms | µs per message at 920/s |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,040; 1,160 | 6.5; 1.09 | 1.12 | 62; 52 | 101; 107 |
| 2 | 920; 1,160 | 10.1; 1.90 | 1.26 | 71; 51 | 140; 138 |
| 3 | 800; 1,040 | 11.8; 1.14 | 1.30 | 73; 56 | 165; 136 |

**On a small site the held rate is 1.26 times that of 0.5.0, and not twice.** At full size the [earlier runs](late-messages.md#against-050) suggested 1.5; they were not repeated.

Plain builds of 83e167f and 80204698 also ran alternately on an otherwise idle 32-core VM, with 24 boards at 800/s for 25 s:

| Build | µs per message | Packets | p50; p99, ms | Late, % |
| --- | --- | --- | --- | --- |
| 83e167f | 134; 141; 154 | 2.6 | 65 to 70; 157 to 181 | 0.07; 0.08; 0.19 |
| 80204698 | 154; 145; 188 | 3.1; 3.1; 2.5 | 51; 121 to 123, in the first two | 0.04; 0.03; **26**, with 21% steal time |

Below its capacity the new build takes **more** CPU per message, 1.09 times by the medians. It spends spare CPU on [shorter pauses](wake-ups-and-copies.md#decision), and its cost falls toward its capacity.

## Peers

The driver of `scripts/compare-peers` ran one round on nine quiet VMs, with the profile-guided b37f41a7 and a plain 0.5.0. The figures are thousands of held messages/s. The VM time ended before four runs of NATS and a second round.

| Scenario | cellswarm | 0.5.0 | etcd | NATS | Ratio |
| --- | --- | --- | --- | --- | --- |
| `loopback/devices` | 19.0 | 15.3 |  | 1.6 | 11.8 |
| `boards-5/devices` | 13.5 | 13.5 |  | Not run |  |
| `loopback/uniform` | 72.9 | 53.8 | 15.3 | 4.0 | 4.76 |
| `loopback/zipf` | 112 | 98.7 | 41.5 | 5.9 | 2.71 |
| `loopback/reads` | 166 | 128 | 45.3 | Not run | 3.67 |
| `loopback/large` | 64.0 | 45.3 | 25.8 | 4.6 | 2.48 |
| `loopback/hot` | 66.8 | 51.5 | 378 | 347 | **0.18** |
| `boards-5/uniform` | 23.6 | 22.6 | 10.8 | 5.2 | 2.18 |
| `boards-5/zipf` | 29.3 | 29.3 | 21.7 | 8.0 | **1.35** |
| `boards-5/reads` | 112 | 108 | 47.3 | 4.6 | 2.38 |
| `boards-5/large` | 21.7 | 22.6 | 11.8 | Not run | **1.83** |
| `boards-5/hot` | 20.7 | 9.1 | 41.5 | 43.3 | **0.48** |
| `boards-15/uniform` | 50.1 | 48.0 | 11.5 | 3.7 | 4.36 |
| `boards-15/zipf` | 54.7 | 54.7 | 13.1 | Not run | 4.18 |
| `boards-15/reads` | 238 | 124 | 46.0 | 11.0 | 5.19 |
| `boards-15/large` | 48.0 | 48.0 | 12.0 | 4.2 | 4.00 |
| `boards-15/hot` | 20.2 | 11.5 | 42.2 | 44.0 | **0.46** |

**No ratio is worse than that of 0.5.0 in the same round, except by one step in `boards-5/large`.** Three alternating runs of fixed rates on a loaded machine did not separate the builds there: the new one held 21,700/s twice, and 0.5.0 once.
Most ratios are lower than [in the round before](interface-timings.md#peers). On boards our rates are about the same, and etcd was faster on these VMs. In `loopback/devices` both of our builds had about half of their earlier rates.

Failover had three rounds on six cores of a loaded machine. Each figure is their median, with the worst entity of any in parentheses.

| Scenario | cellswarm | 0.5.0 | etcd | NATS | Ratio |
| --- | --- | --- | --- | --- | --- |
| `loopback/kill` | 0.28 s (0.30) | 0.28 s (0.32) | 1.28 s (1.64) | 4.64 s (5.50) | 4.6 |
| `loopback/stop` | 0.28 s (0.31) | 0.28 s (0.33) | 1.37 s (1.61) | 4.90 s (6.65) | 4.9 |
| `boards-5/kill` | 0.28 s (0.31) | 0.29 s (0.36) | 1.12 s (1.22) | 4.69 s (5.32) | 4.0 |
| `boards-5/stop` | 0.34 s (0.38) | 0.32 s (0.37) | 1.53 s (2.04) | 4.49 s (6.30) | 4.5 |
| `boards-15/kill` | 0.32 s (0.36) | 0.34 s (0.37) | 1.42 s (2.43) | 4.19 s (5.87) | 4.4 |
| `boards-15/stop` | 0.36 s (0.36) | 0.36 s (0.40) | 1.18 s (1.38) | 5.23 s (5.54), two runs | 3.3 |

## Other scenarios

The profile-guided b37f41a7, on one VM each.

| Scenario | Result |
| --- | --- |
| `many-types` | Held: 0.38; 0.37; 0.37% late, with at most 43.6 MiB |
| `gateway` at 2,000/s | Held: 0.61; 0.29; 0.16% late |

`overload-strip-loss` and `device-overload-strip-loss` ran twice with ten boards. Two of the eight runs miss the required goodput of 80%.

| Protocol; multiple | Capacity per second | Goodput in the worst second | Worst failover |
| --- | --- | --- | --- |
| Binary; 3 | 51,500; 51,400 | 97; 97% | 2.55; 2.09 s |
| Binary; 10 | 39,500; 41,300 | **67**; 80% | **7.63**; **8.10** s |
| MQTT; 3 | 36,000; 37,400 | 92; **74**% | 3.56; 2.29 s |
| MQTT; 10 | 34,700; 34,300 | 93; 93% | 2.08; 2.34 s |

The three and five cells that took over 5 s were above their fair share, which the check permits. At ten times the capacity, the load generator took half of that VM, and its fixed task was 1.6 times as slow.
On twelve cores, two alternating runs gave 99 and 106% with failovers of 4.2 and 4.4 s, and 0.5.0 109 and 111% with 4.1 and 4.0 s.

## Open

- Target B without rules has not been held for 600 s. Trace the hand-overs that continue after the strip loss.
- A device whose connection is shed can lose a publish that it has just sent. It gets no PUBACK for it, and the node reports the drop.
- The ratio to 0.5.0 at full size, the peers' second and third round, `add-boards` and `peak-rate` were not run.
