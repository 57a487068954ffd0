# K37: a hot cell is late for up to 20 s after a heal

## Status

Open.

## Found by

The site testbed's `hot-cell-site` with `ballot-fight` or `three-way-partition`.

## Symptom

In one run of fe338ba on 120 boards, `ballot-fight` failed 3 of 31 checks. After 8 s without a majority, the cell had its rate back in 1 s, but its messages were late for 12 s,
and 609 failed later than 5 s after the heal. The check reports 20.25 s, because the next fault followed. After `three-way-partition`, the latency was back in 2.0 and 6.0 s.
With the fix of [K29](k29-loads-outlive-requests.md) it took 5.75 s, and 7.5 and 6.5 s while other tests shared the VM.

## Cause

A traced publish waited 5.8 s for a credit at its ingress, and then 4 s in its proxy's queue. The host ran each request within 100 ms of its arrival.
Its link was full, with a send delay of 80 to 160 ms, and it answered about 3,400 messages/s. The outage had left about 16,000 publishes, which must keep their order and cannot be refused.
With 2,000 new ones a second, they drain in 12 s. A request that reaches its deadline meanwhile ends as `unavailable`, although the cell has its majority.

Saturation alone did not cause that error for clients: 400 senders that offered 20,000/s for 30 s got 4,764 answers a second and only `overloaded`, and the backlog was gone 2 s after the load.
That run had one method, and the original one had several.

## Fix

None for the backlog itself. Publishes may be neither dropped nor reordered, so it drains faster only if a message costs fewer bytes or less CPU time.

Since [connections take turns](k29-starved-connections.md), fewer messages fail. Each row is one pair of runs, on 30 boards with 2,000 messages/s and 8 s without a majority.

| Cores per board | Latency recovered in: before; after | Errors from 5 s after the heal: before; after |
| --- | --- | --- |
| 0.2 | 8.5; 8.0 s | 581; 59 |
| 0.14 | 20.5; 14.5 s | 4,451; 1,387 |
| 0.1 | Neither within 32 s | 10,589; 6,849 |

One run of `ballot-fight` on 120 boards with that change failed 20 of 31 checks. It shared its VM with 100 other boards and was late before any fault.
Alone on a VM, the same scenario gave the following. Each run kept every safety promise.

| Code | Failed checks of 31 | Latency back after the 8 s without a majority | Errors from 5 s after that heal |
| --- | --- | --- | --- |
| Connections take turns | 3; 3; 3 | 8.75; 20.0; 10.5 s | 46; 616; 1,004 |
| Their first publishes also need no credit | 3; 4 | 9.5; 9.75 s | 182; 291 |

The failed checks follow that outage, except in two runs that were also late after the first partition: 1.8 and 2.3% of the messages, once for 5.75 s.

With [changing senders](../changing-senders.md), on 24 boards, the backlog of the 8 s without a majority drained at about 3,200 messages/s, and the latency
was still not back when the next fault began, 12 s after the heal. At 2,000/s it would be back in 5 s only with a capacity of 5,200/s.

## Cost

None.

## Test

`known_issue_busy_cell_is_late_for_over_5_s_after_an_outage` (scripted) has the same ratio of load to capacity, with a slow handler in place of the link.
