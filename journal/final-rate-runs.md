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

The same scenario for 210 s with the plain build of ccd77682, one run each on its own pair of VMs. Wear is that of the last 90 s. A [longer run](flash-wear.md#bytes-that-buy-no-latency) has about 1 GB more, for checkpoints.

| `--wear-budget-gb-per-day` | GB a day | p50; p99, ms | Late, % | Commands over 250 ms after the publish, % | Over 75 ms from the ingress, % |
| --- | --- | --- | --- | --- | --- |
| **7** | 9.5 | 64; 170 | 0.69 | 0.26 | 2.9 |
| 5.5 | 8.0 | 74; 197 | 0.74 | 0.52 | 4.5 |
| 4.5 | 7.1 | 76; 203 | 0.75 | 0.69 | 11 |
| 3.5 | 6.8 | 86; 226 | 0.80 | 0.67 | 67 |

The computation was right: 4.5 gives about 8 GB a day. It makes 9% more messages late, and over twice as many commands, because a commit with an event can borrow only 21 ms instead of 49.
On 300 boards 0.78% were late already, of the permitted 0.8%. Lateness wins, so the default stays.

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
