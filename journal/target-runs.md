# Runs of the three targets, before and after the redesign

The instrument is described in [cards-and-degraded-boards.md](cards-and-degraded-boards.md). "Before" is 83e167f (0.5.0). All builds are plain release builds, all boards have cards,
and each figure is from one run on 8-core VMs. No run had a wrong answer. The two that collapsed for lack of memory were stopped before their final check of the counters.

## Questions for several machines

Written before the runs. 300 boards need 60 cores for their quotas alone, so one machine cannot answer them.

1. Where does the time go in target B at full size, on cards, with the nodes of 83e167f? At 240,000 messages/s they are expected to be overloaded, so 120,000/s is run too.
2. How much more does a message cost on 300 boards than on 24, on the same machines? That ratio is the correction of the scaled-down scenario.
3. Does the tunnel's delay stay the same from 2 machines to 20?
4. Do the nodes of 83e167f fail the scaled-down A and C for the expected reasons, on machines that run nothing else?

The other file answers 2 and 3. The expectation in 1 was too low: 83e167f answers 99.5% of 240,000/s, but late. These VMs needed 270 µs per message at 120,000/s, where earlier ones had needed 353.

## Target B with 83e167f

`target-b.toml` on 20 VMs: 300 boards, 240,000/s, 600 s, and a strip lost at 300 s. 9.3% were late before the fault and 25.1% after it, and no window was held. The worst failover took 3.2 s.
A message cost 213 µs, 578 sent bytes and 3.6 packets. All 144 million acknowledged writes were verified.

Limits at the measured cost per message, for 143230494 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 88 | 531 | 269837 |
| Sending, % of the link | 44 | 265 | 540468 |
| Receiving, % of the link | 50 | 300 | 477426 |
| Card busy, % of the time | 18 | 109 | 1312066 |

The hardware's limit is the inbound link, which fills at twice this rate. The CPU fills first because of the runtime's own work: the script is 7% of the quota.

Per board, 0 to 60 s; 540 to 600 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 85; 94 | 94; 100 | 99; 100 | 246 (6); 57 (17) |
| Of that, the script | 7; 7 | 8; 8 | 10; 10 | 80 (0); 57 (17) |
| Of that, main | 69; 72 | 76; 78 | 80; 80 | 246 (6); 219 (19) |
| Of that, storage-commit | 5; 4 | 5; 5 | 6; 6 | 36 (16); 178 (18) |
| Of that, storage-load | 0; 0 | 0; 0 | 1; 2 | 203 (3); 65 (5) |
| Of that, maintenance | 4; 9 | 5; 12 | 7; 13 | 276 (16); 58 (18) |
| Sending, % of the link | 44; 44 | 52; 54 | 59; 61 | 125 (5); 209 (9) |
| Receiving, % of the link | 49; 50 | 54; 58 | 60; 65 | 250 (10); 208 (8) |
| Card busy, % of the time | 15; 21 | 16; 23 | 16; 24 | 182 (2); 144 (4) |
| Periods of 10 ms that exhausted the quota, % | 47; 72 | 75; 99 | 97; 100 | 246 (6); 103 (3) |
| Waiting for reads, % of the time | 1; 7 | 1; 11 | 3; 16 | 246 (6); 65 (5) |
| Syncing, % of the time, summed over threads | 71; 70 | 74; 75 | 75; 78 | 61 (1); 189 (9) |

Timeline, with means per board:

| From s | Answers/s | Late % | Errors | p50 ms | CPU % of quota | Card busy % | Reads/message | Read MB/s | GB/day, 4 KiB | 16 KiB | Top MiB | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 240239 | 4.69 | 294 | 150 | 82 | 15 | 0.00 | 0.05 | 42.0 | 106.6 | 41.3 | 0 |
| 60 | 239787 | 6.55 | 1297 | 179 | 86 | 15 | 0.01 | 0.11 | 40.9 | 105.1 | 43.7 | 0 |
| 120 | 239825 | 11.10 | 4151 | 218 | 89 | 20 | 0.02 | 0.68 | 57.2 | 120.5 | 45.4 | 0 |
| 180 | 240032 | 8.35 | 1389 | 172 | 87 | 18 | 0.02 | 0.45 | 48.3 | 112.0 | 46.2 | 0 |
| 240 | 239986 | 9.84 | 3035 | 196 | 88 | 17 | 0.02 | 0.40 | 42.9 | 105.5 | 46.2 | 0 |
| 300 | 235716 | 29.13 | 112076 | 324 | 90 | 20 | 0.03 | 0.69 | 53.1 | 111.8 | 49.2 | 4282 |
| 360 | 237477 | 24.76 | 62866 | 276 | 91 | 21 | 0.03 | 0.76 | 57.5 | 117.5 | 49.9 | 0 |
| 420 | 237546 | 24.89 | 68483 | 365 | 90 | 17 | 0.02 | 0.40 | 42.7 | 102.7 | 49.1 | 0 |
| 480 | 237659 | 23.49 | 76107 | 305 | 90 | 18 | 0.02 | 0.55 | 47.5 | 107.6 | 48.7 | 0 |
| 540 | 238152 | 28.95 | 61451 | 360 | 91 | 21 | 0.03 | 0.85 | 60.9 | 120.3 | 49.8 | 0 |

The phases are from a run of 60 s without a fault, of 83e167f with the six trace points added.

Phases of 28041 complete traces, of 28042 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 10.1 | 155.9 | 7% |
| Waiting at the ingress | 0.4 | 431.4 | 32% |
| Ingress to host | 17.0 | 50.7 | 6% |
| Host's queue, load and handler | 4.4 | 26.0 | 3% |
| Replication and syncs | 58.6 | 79.5 | 5% |
| Host to ingress | 14.9 | 44.7 | 7% |
| PUBACK to the device | 12.8 | 225.3 | 41% |
| Sum | 118.2 | 1013.5 | |

- **Boards are busy.** The median one exhausts its quota in half of the periods at first, and in three quarters at the end.
- **It gets worse with age,** as maintenance grows from 4 to 9% of the quota, and with the strip loss.
- **The last boards are on slow VMs.** The fixed task took 7.3 to 17.4 ms, and the VMs' devices were 10 to 30% late, with a correlation of 0.57. Steal time was 2 to 18%, and the tunnel's delay 5 ms.
- **The slowest requests wait at their ingress,** for admission or behind an earlier PUBACK. Disk and handler add little.

## Target B with 4223d69

The same VMs, for 390 s, with traces. 27% were late before the fault and 43% after it, and no window was held. The worst failover took 4.6 s. A message cost 204 µs. Steal time was 10% on average and up to 50%, and the tunnel's delay 6.6 ms.

Limits at the measured cost per message, for 92408039 answers in 390 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 82 | 320 | 288803 |
| Sending, % of the link | 44 | 171 | 539376 |
| Receiving, % of the link | 49 | 193 | 478775 |
| Card busy, % of the time | 15 | 57 | 1617987 |

Per board, 0 to 60 s; 330 to 390 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 83; 90 | 98; 99 | 100; 100 | 59 (19); 158 (18) |
| Of that, the script | 7; 7 | 9; 9 | 11; 11 | 284 (4); 249 (9) |
| Of that, main | 69; 74 | 82; 82 | 84; 85 | 106 (6); 214 (14) |
| Of that, storage-commit | 5; 4 | 6; 6 | 6; 7 | 167 (7); 215 (15) |
| Of that, maintenance | 2; 3 | 2; 5 | 3; 7 | 295 (15); 179 (19) |
| Of that, tracing-appende | 0; 0 | 1; 1 | 1; 1 | 282 (2); 179 (19) |
| Sending, % of the link | 43; 43 | 58; 59 | 67; 70 | 217 (17); 224 (4) |
| Receiving, % of the link | 49; 49 | 58; 60 | 65; 69 | 4 (4); 104 (4) |
| Card busy, % of the time | 14; 15 | 15; 16 | 15; 19 | 153 (13); 136 (16) |
| Periods of 10 ms that exhausted the quota, % | 40; 58 | 88; 96 | 99; 100 | 59 (19); 206 (6) |
| Waiting for reads, % of the time | 0; 1 | 1; 2 | 1; 3 | 264 (4); 179 (19) |
| Syncing, % of the time, summed over threads | 64; 64 | 67; 68 | 71; 72 | 197 (17); 136 (16) |

Phases of 27809 complete traces, of 27810 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 12.4 | 4217.8 | 65% |
| Waiting at the ingress | 0.9 | 1386.6 | 34% |
| Ingress to host | 24.4 | 48.4 | 0% |
| Host's queue, load and handler | 8.2 | 37.3 | 0% |
| Replication and syncs | 79.4 | 90.3 | 0% |
| Host to ingress | 22.5 | -7.9 | 1% |
| PUBACK to the device | 33.5 | 124.5 | 0% |
| Sum | 181.3 | 5896.9 | |

The negative phase is a flaw of the traces: they take the first `completed`, which probably belongs to a refused attempt that the ingress then repeated. The sum of the last two phases is right.

Every run of B on 300 boards, in order. At 240,000/s every new build was later than 83e167f. Each also met more steal time, so the size of the loss is not known.

| Rate | Build | Seconds | Late, %: before; after the fault | Errors | µs per message | Mean steal, % |
| --- | --- | --- | --- | --- | --- | --- |
| 240,000 | 83e167f | 600 | 9.3; 25.1 | 741,000 | 213 | 6 |
| | 83e167f | 60 | 6.8 | 5,700 | 210 | 5 |
| | d7894e1 | 60 | 21.2 | 33,600 | 213 | 11 |
| | With a first fix of the congestion control | 60 | 11.5 | 33,900 | 210 | 8 |
| | 83e167f | 60 | 6.9 | 1,700 | 203 | 6 |
| | With a second fix | 60 | 24.2 | 42,400 | 206 | 10 |
| | 4223d69 | 390 | 26.9; 42.6 | 1,121,000 | 204 | 10 |
| 120,000 | 83e167f | 60 | 0.54 | 0 | 270 | 7 |
| | 83e167f | 150 | 1.8; 2.0 | 27,700 | 260 | 13 |
| | 4223d69, on 20 other VMs | 300 | **0.39; 0.32** | 28,000 | 260 | 7 |

With a fault, about 27,000 errors at 120,000/s are publishes in flight on the lost boards.
The new builds' slowest 1% waited 860 to 1,060 ms at the ingress in the short runs, and those of 83e167f 200 to 430 ms.
The CPU per message stands in the way of 240,000/s: the boards of the slower VMs are at their quota.

## Target B with less CPU per message and a balancer that recovers

The questions: does 240,000/s hold with the [balancer's fix](host-balancing.md#a-capacity-that-only-fell), and does 360,000/s hold with placement rules?
The build is 8373721d before its last rebase, with profile-guided optimization. In the *partial* build, the crates `node`, `mqtt` and `server` had no profile.
Both accepted other boards' cells below a utilization of 0.5, which is now 0.6. All runs had 300 boards, and a strip lost at half time. They are in order, and all but the last had the same 20 VMs. No run had a wrong answer.

| Rate | Build | Seconds | Late, %: before; after the fault | Windows held | Worst failover, s | µs per message | % of the quota | Mean steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 240,000 | 83e167f | 180 | 6.5; 21.2 | 0 of 151 | 2.9 | 205 | 85 | 6.6 |
| 240,000 | Partial | 600 | 1.41; 2.07 | 190 of 571 | 1.8 | 185 | 77 | 5.5 |
| 360,000 with rules | Partial | 180 | 0.10; 0.22 | **151 of 151** | 2.2 | 122 | 77 | 6.5 |
| 240,000 | 83e167f | 180 | 5.3; 19.1 | 0 of 151 | 4.0 | 207 | 86 | 6.5 |
| 240,000 | Full | 600 | 1.28; 4.00 | 150 of 571 | 1.8 | 177 | 74 | 7.3 |
| 360,000 with rules | Partial | 600 | 0.19; 0.48 | 544 of 571; the worst had 1.71% | 2.6 | 122 | 77 | 4.9 |

The new builds spend about a tenth of their CPU on the [shorter pause](wake-ups-and-copies.md#decision) while they have some to spare. The tables are from the full build.

Limits at the measured cost per message, for 143929980 answers in 600 s:

| Resource | Mean use | Least time, s | Full at messages/s |
| --- | --- | --- | --- |
| Computing, % of the quota | 74 | 442 | 325850 |
| Sending, % of the link | 49 | 293 | 491403 |
| Receiving, % of the link | 54 | 325 | 442471 |
| Card busy, % of the time | 17 | 104 | 1388944 |

Per board, 0 to 60 s; 540 to 600 s:

| | Half of the boards | 90% | The last | Which is board (machine) |
| --- | --- | --- | --- | --- |
| Computing, % of the quota | 67; 80 | 80; 89 | 89; 93 | 226 (6); 111 (11) |
| Of that, the script | 8; 8 | 9; 9 | 10; 11 | 120 (0); 194 (14) |
| Of that, main | 53; 62 | 63; 69 | 69; 74 | 106 (6); 211 (11) |
| Of that, storage-commit | 5; 5 | 6; 6 | 7; 8 | 226 (6); 86 (6) |
| Of that, storage-load | 0; 0 | 0; 1 | 0; 1 | 86 (6); 286 (6) |
| Of that, maintenance | 2; 3 | 2; 5 | 3; 6 | 286 (6); 144 (4) |
| Sending, % of the link | 46; 50 | 49; 60 | 51; 69 | 254 (14); 208 (8) |
| Receiving, % of the link | 51; 55 | 53; 64 | 56; 70 | 1 (1); 113 (13) |
| Card busy, % of the time | 15; 17 | 16; 18 | 16; 21 | 130 (10); 136 (16) |
| Periods of 10 ms that exhausted the quota, % | 6; 20 | 31; 57 | 54; 69 | 200 (0); 111 (11) |
| Waiting for reads, % of the time | 0; 2 | 0; 3 | 1; 4 | 26 (6); 136 (16) |
| Syncing, % of the time, summed over threads | 69; 71 | 72; 74 | 75; 76 | 250 (10); 73 (13) |

Phases of 29525 complete traces, of 29525 acknowledged ones, in ms:

| Phase | Typical (p40 to p60) | Slowest 1% | Longest phase in the slowest 1% |
| --- | --- | --- | --- |
| Device to the ingress's event loop | 6.6 | 49.1 | 7% |
| Waiting at the ingress | 0.1 | 100.3 | 13% |
| Ingress to host | 12.5 | 65.2 | 10% |
| Host's queue, load and handler | 1.3 | 16.3 | 3% |
| Replication and syncs | 50.3 | 77.8 | 10% |
| Host to ingress | 11.6 | 62.8 | 10% |
| PUBACK to the device | 6.3 | 182.5 | 47% |
| Sum | 88.8 | 554.1 | |

**Target B is missed.** What stands in the way:

- **The slowest boards.** Lateness follows the steal time. In the full build's run, periods of 20 s with 7 to 9 of the 160 cores stolen had 0.3 to 3.4% late, mostly about 1%, and those with 14 or more had 1.4 to 8.3%.
  The VM with the slowest fixed task ran its median board at 90% of the quota. A board can hand over its cells, but not its devices or its work as a follower.
- **PUBACKs keep their order,** so [one slow host delays up to 2% of all messages](wake-ups-and-copies.md#does-a-slow-host-hold-back-messages-for-healthy-ones). That is the longest phase of half of the slowest 1%.
- **Hand-overs continue:** 10 to 70 a second on quiet VMs, and 100 to 200 after the fault. Each stops a cell for about three commits. How many late messages they cause was not measured.
- **With rules, one burst broke the windows.** At 280 s, before the fault and at normal steal time, 3.1% were late for 10 s. Folds doubled and value loads rose from 2 to 120 a second. All boards had started together, so their stores
  probably reached the same stage together. That is a guess, and the first thing to trace.
- The devices of a lost board reconnect to two boards of their load thread, which gives those half as much ingress again. That was left as it is.

In both long runs at 240,000/s, about 600 of 1.45 million relay commands did not arrive, as with 4223d69. They were not traced. The relays have clean sessions, and those of the lost strip reconnect.

At the usual load, the partial build used 20% of the quota, with 11.0 packets per message and 0.81% late, at 12% steal time. The target of 15% is missed: [wake-ups](wake-ups-and-copies.md#the-usual-load) are a third of it, and a longer pause makes more messages late.

## Target A

83e167f fails for the expected reason: each load needs more reads as the disk ages, until the load thread waits for the card all the time. On 14 boards with new disks:

Timeline, with means per board:

| From s | Answers/s | Late % | Errors | p50 ms | CPU % of quota | Card busy % | Reads/message | Read MB/s | GB/day, 4 KiB | 16 KiB | Top MiB | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5545 | 7.31 | 0 | 99 | 85 | 53 | 0.82 | 5.79 | 33.9 | 83.6 | 53.0 | 0 |
| 30 | 4431 | 72.03 | 19302 | 877 | 94 | 60 | 1.49 | 6.20 | 22.6 | 65.0 | 55.3 | 0 |
| 60 | 3353 | 87.20 | 63596 | 8585 | 93 | 61 | 2.20 | 6.10 | 19.1 | 57.5 | 55.8 | 0 |
| 180 | 3068 | 89.02 | 75255 | 11076 | 89 | 74 | 3.14 | 6.99 | 30.9 | 69.0 | 56.3 | 0 |
| 300 | 2433 | 93.01 | 93599 | 5000 | 88 | 76 | 4.10 | 6.92 | 44.8 | 80.7 | 57.4 | 0 |
| 420 | 2165 | 90.55 | 101995 | 5000 | 89 | 72 | 4.42 | 6.47 | 41.4 | 76.3 | 58.2 | 0 |
| 510 | 1961 | 93.14 | 109141 | 5000 | 87 | 76 | 5.22 | 6.60 | 47.3 | 81.7 | 58.4 | 0 |

| Build | Boards | Age; duration, s | Late, %: before; after the fault | Reads per message | Worst failover | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 83e167f | 14 | 0; 600 | 84; 92 | 3.2 | 234 of 1,951 cells over 60 s | 59 |
| 83e167f | 14 | 3,600; 1,200 | 89; 89 | 5.6 | 97 of 1,952 cells over 60 s | 60 |
| d7894e1 | 14 | 1,200; 300 | 0.14; 94 | 0.02 before the fault | 10 of 13 nodes killed for memory | 62 |
| With more headroom in memory | 14 | 900; 150 | 0.14; 0.16 | 0.01 | 3.9 s | 55 |
| The same, direct path with random keys | 14 | 900; 150 | 0.04; 0.17 | 0.5 to 0.6 | 4.7 s | 59 |
| 0281e80 | 14 | 3,600; 600 | **0.13; 0.14** | 0.04 | 3.8 s | 56 |
| 0281e80 | 96 | 900; 1,200 | 0.62; 71%: [a collapse](bugs/company-collapses-after-strip-loss.md) | | 32 s | 62; 8 nodes killed |

## Target C

On 36 boards it is `target-c-small.toml`. On 300 it is `target-c.toml` for 300 s (0281e80: 360 s), with the peak from 90 to 150 s, the strip down from 120 to 160 s, and a grace period of 60 s.
83e167f fails for the expected reasons. A lossy or late host keeps its cells: 79 and 100% of their messages stay late. A host with slow syncs loses and regains its 830 cells, with 4,570 takeovers in a minute.

| Build | Boards | Windows held | Worst window, % | Degraded hosts on time | Worst failover, s | Five voters after, s | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 83e167f | 36 | 165 of 451 | 9.2 | 2 of 8 | 11.5 | 24 | 51 |
| d7894e1 | 36 | 416 | 1.32 | 8 | 1.9 | 65 | 59 |
| 0281e80 | 36 | **451** | 0.95 | 8 | 1.75 | 39 | 53 |
| 4223d69 | 36 | 431 | 1.04 | 8 | 1.7 | 26 | 53 |
| 83e167f | 300 | 0 of 271 | 4.7 | 11 of 53 | 5.2 | 28 | 54 |
| d7894e1 | 300 | 54 | 4.9 | 44 | 5.5 | Over 120 | 63; 8 nodes killed |
| With more headroom in memory | 300 | 78 | 4.1 | 45 | 3.2 | Over 120 | 59 |
| 0281e80 | 300 | 155 of 331 | 2.3 | 52 of 62 | 4.5 | Over 180 | 59 |

Repair was slower until 4223d69, which was not run on 300 boards. Those runs ended before its limit of 300 s, so they do not show whether that is met on 300 boards.

## Other scenarios

| Scenario | 83e167f | Afterwards |
| --- | --- | --- |
| Usual load, 300 boards, 60 s: late; CPU of the quota; GB/day | 0.83%; 21%; 14.2 | 0281e80: 0.89%; 23%; 13.6 |
| Three-way partition, 300 boards: worst answer after the heal | 3.8 s | d7894e1: 7.4 s. With the two fixes of the congestion control: 4.2 and 3.7 s. 4223d69: 3.9 s. |
| Blackout, 300 boards: worst answer | 5.7 s | d7894e1: 6.5 s |
| `shared-uplink.toml`, without cards | 50% late until the end | d7894e1: recovers in 3.75 s |

## Targets A and C with 0c6e8c7

The question for several machines: do they hold with the new balancer, the memory steps and the cheaper message together? One run each, with a plain release build, on 8-core VMs. Every acknowledged write was verified.

| | A | C |
| --- | --- | --- |
| Boards; VMs; mean steal | 96; 7; 5% | 300; 20; 9% |
| Duration, s | 720, on disks aged for 900 | 720, on new disks; the peak from 240 to 300, and a grace period of 180 |
| Strip loss, s | From 150 | From 270 to 390 |
| Late before; after it | 0.17; 0.39% | 0.80; 0.83% |
| Windows held; the worst | 632 of 691; 1.59% | 612 of 691; 1.21% |
| Failover: median; worst, s | 3.7; 6.6 | 1.2; 3.2 |
| Peak MiB | 60.2 | 60.3; **one node was killed** |
| Reads per message; GB/day | 0.01; 35.5 | 0.02; 20.2 |

**A does not collapse, but is not held.** The late windows are those of the failover, which exceeds the exempt 5 s, and one burst at 540 s, after 450 takeovers without a fault in 90 s.

Limits at the measured cost per message, for 27648192 answers in 720 s:

| Resource                  | Mean use | Least time, s | Full at messages/s |
| ------------------------- | -------- | ------------- | ------------------ |
| Computing, % of the quota | 65       | 468           | 59109              |
| Sending, % of the link    | 29       | 209           | 132022             |
| Receiving, % of the link  | 31       | 224           | 123557             |
| Card busy, % of the time  | 14       | 98            | 281945             |

Per board, 0 to 60 s; 660 to 720 s:

|                                              | Half of the boards | 90%    | The last | Which is board (machine) |
| -------------------------------------------- | ------------------ | ------ | -------- | ------------------------ |
| Computing, % of the quota                    | 65; 62             | 71; 68 | 73; 74   | 14 (0); 11 (4)           |
| Of that, the script                            | 7; 7               | 8; 7   | 8; 8     | 27 (6); 11 (4)           |
| Of that, main                                | 51; 49             | 54; 53 | 55; 58   | 63 (0); 11 (4)           |
| Of that, storage-commit                      | 4; 3               | 5; 4   | 5; 4     | 14 (0); 81 (4)           |
| Of that, maintenance                     | 2; 2               | 3; 3   | 5; 5     | 53 (4); 74 (4)           |
| Of that, blocking tasks                     | 1; 1               | 2; 2   | 3; 2     | 91 (0); 46 (4)           |
| Sending, % of the link                       | 29; 29             | 30; 30 | 32; 31   | 5 (5); 72 (2)            |
| Receiving, % of the link                     | 31; 31             | 32; 32 | 33; 33   | 5 (5); 45 (3)            |
| Card busy, % of the time                     | 14; 13             | 16; 15 | 18; 18   | 53 (4); 24 (3)           |
| Periods of 10 ms that exhausted the quota, % | 5; 5               | 10; 7  | 13; 9    | 14 (0); 71 (1)           |
| Waiting for reads, % of the time             | 1; 1               | 2; 2   | 3; 4     | 53 (4); 24 (3)           |
| Syncing, % of the time, summed over threads  | 63; 60             | 67; 63 | 73; 68   | 5 (5); 55 (6)            |

**C is near its limit throughout,** with 0.7 to 1.1% late in each 30 s. The late messages are spread evenly: the median host has 0.79%. 111 of 116 degraded hosts were on time; the named exceptions had a slow CPU or a black hole.
Five voters were back 22 s after the grace period.

Limits at the measured cost per message, for 23311713 answers in 720 s:

| Resource                  | Mean use | Least time, s | Full at messages/s |
| ------------------------- | -------- | ------------- | ------------------ |
| Computing, % of the quota | 37       | 265           | 87909              |
| Sending, % of the link    | 13       | 95            | 245097             |
| Receiving, % of the link  | 13       | 95            | 244450             |
| Card busy, % of the time  | 9        | 66            | 350931             |

Per board, 0 to 60 s; 660 to 720 s:

|                                              | Half of the boards | 90%    | The last | Which is board (machine) |
| -------------------------------------------- | ------------------ | ------ | -------- | ------------------------ |
| Computing, % of the quota                    | 29; 36             | 42; 49 | 70; 75   | 38 (18); 238 (18)        |
| Of that, the script                            | 3; 3               | 5; 5   | 11; 11   | 61 (1); 141 (1)          |
| Of that, main                                | 23; 26             | 33; 39 | 60; 60   | 38 (18); 238 (18)        |
| Of that, storage-commit                      | 2; 2               | 3; 3   | 5; 4     | 18 (18); 296 (16)        |
| Of that, storage-load                        | 0; 0               | 0; 0   | 3; 3     | 63 (3); 296 (16)         |
| Of that, maintenance                     | 0; 1               | 1; 1   | 2; 2     | 78 (18); 273 (13)        |
| Of that, blocking tasks                     | 0; 2               | 0; 3   | 1; 4     | 218 (18); 18 (18)        |
| Sending, % of the link                       | 10; 12             | 15; 18 | 28; 37   | 141 (1); 141 (1)         |
| Receiving, % of the link                     | 10; 12             | 15; 18 | 30; 36   | 228 (8); 141 (1)         |
| Card busy, % of the time                     | 7; 9               | 8; 11  | 19; 25   | 150 (10); 251 (11)       |
| Periods of 10 ms that exhausted the quota, % | 0; 2               | 3; 4   | 16; 19   | 38 (18); 244 (4)         |
| Waiting for reads, % of the time             | 0; 0               | 1; 1   | 3; 8     | 45 (5); 213 (13)         |
| Syncing, % of the time, summed over threads  | 32; 48             | 34; 51 | 203; 296 | 192 (12); 103 (3)        |

### The killed node

Its last log line, just before the kill, reported pressure with 4 MiB of headroom, so its heap then grew by about 5 MiB. What grew is not known. The monitor counts at most 26 MiB of executable, and this build mapped 28.6.

The code had grown from 34.4 to 43.4 MB since b65e81f. Half of that was the allocation cache, which link-time optimization had copied into each caller. Seven VMs ran 12 boards at 800/s for 25 s with both builds, in alternating order:

| Allocator | Code, MB | Mapped, MiB | µs per message |
| --- | --- | --- | --- |
| Inlined | 43.4 | 27.8 to 28.0 | 172, 168, 178, 179, 197, 160, 208 |
| Called | 39.1 | 25.1 to 25.3 | 189, 157, 184, 176, 193, 190, 196 |

It is now called. The third run of that build failed a check, which was not read. A and C were not run again.

[What grew](bursts.md#a-hot-cells-deltas-were-collected-in-memory) was found later, and the executable now [takes less](executable-layout.md).
