# Congestion collapse at 300 nodes

Every retry interval was harmless in a cluster of 15. At 300 nodes, whatever each node sends 20 times a second to one peer fills that peer's 10 Mbit/s link.
Votes are then dropped in the switch, where no priority applies, and the retries continue. No run gave a wrong answer. The commands are in `docs/performance.md`.

## What broke, and what each change gained

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| Median failover of 4,084 cells: 5.2 s | The client's hedge budget allowed 1,000 hedges; the other requests waited for their timeout | The first hedge away from a silent node needs no budget | Median 0.67 s, worst 0.98 s |
| 85% late for 2 s when a strip returns | 275 hosts each started 32 catch-ups per tick | All hosts share 256 starts per tick | 0.0% late, but measured on 64 cores instead of 32 |
| After a partition without a majority, the hot cell answered almost nothing for the remaining 70 s | 300 ingresses each retransmitted their backlog five times a second | Flow control per cell at the ingress | Rate back in 9.3 s |
| A hand-over of the hot cell refused 1,380 messages | The backlog of its pause overloaded the successor | A cell above 500 messages/s stays with its host | No refusals at that time |
| After a site restart, 4,656 of 50,000 cells answered in 60 s, at a million packets/s | Retries, searches and pre-votes grew with the backlog | A retry budget per ingress; pings pause after a slow answer; no pre-votes to failed peers; fewer broadcasts. Measured together. | All cells in 10.9 s |
| A cell offered 20,000 messages/s answered 358 | As for the partition | Flow control and the retry budget | 1,686, with the other cells' load held |
| The hot cell worked off its backlog at 1,100 messages/s | A third of its replies answered needless copies | A 300 ms pause after a refusal and for queued requests; measured together with 25 ms batches | 2,700 messages/s; rate back in 3.0 s |
| A node that fell behind read 300 values/s for catch-up, and stayed behind | Offers were accepted during overload | An overloaded node ignores background offers | Not measured by itself |

## Wrong guesses

- A site restart first took 14 s, and after the first two changes it never finished. The likely reason is that the hedge budget and a saturated load generator had limited the backlog.
- Stalled cell creation was blamed on broadcasts and on the VMs' CPU. The VMs were 75% idle, and one link received 12,900 packets/s of about 110 bytes.

Two cases needed more: [a node with ten times the cells](heavy-node.md), and [the backlog after an outage](backlog.md).

## Failover within a second

`strip-loss.toml`, one run each in the dev profile on eight VMs, with the switches `p` and `s` of commit f9dd732:

| Design | Median | p99 | Worst |
| --- | --- | --- | --- |
| An ingress pings the host after a request has timed out | 0.73 s | 0.98 s | 1.05 s |
| It pings a host that it has not heard from with the first request (chosen) | 0.56 s | 0.68 s | 0.79 s |
| Promises also skip the delay of the wear budget | 0.55 s | 0.85 s | 1.36 s |

The rest of the tail was in the client. One request took 1.2 s with a single hedge, probably after a lost SYN, so a hedge away from a node that is
still connecting now needs no budget. In `missing-labels.toml`, about 20 requests waited for their 5 s timeout. A mock test reproduced that with a first
hedge to a second failed node, and no budget for another. A request now probes the node that it waits for; the worst failover fell from 5.41 to 2.56 s.
