# A hot cell whose senders change

## Problem

`scenarios/changing-senders.toml` sends 2,000 messages/s with message IDs to one cell of 64 KiB in 512 keys, beside other load on 24 boards. Each of its 400 MQTT
devices is replaced after 10 s, and the host's strip fails at 40 s. b65e81f acknowledged all but 35 messages, but was late in bursts. The target is at most 1% late in
every 30 s, and 5,000/s without faults and replacements.

All figures are single runs with the `quick` profile on six cores of a busy VM. The devices' own TCP losses make about 0.75% late, also at the other cells.

| Code | Late before the fault | From 5 s after it | Worst window |
| --- | --- | --- | --- |
| b65e81f, with fixed senders | 0.45% | 1.93% | 1.36% |
| b65e81f | 0.91% | 12.57% | 8.18% |
| With the sweep | 1.70%; 4.29% under a profiler | 0.81%; 11.41% | 2.52%; 11.74% |
| Also with earlier rewrites | 0.98%; 3.03% | 0.87%; 0.82% | 1.32%; 4.55% |

The bursts of the very last run coincide with up to 20% of steal time.

## Two causes

**Compactions.** A departed sender keeps its replies until a compaction, which ran after each 128 KiB of growth: the bursts were 3.5 s apart. It decodes every entry,
and its delta needs a transfer, behind which all later commits wait.

Each batch of requests now examines up to 256 keys after a random one, and drops all but the latest reply of senders that have been idle for 10 s and 4,096 versions.
A stored cursor would halve the lag, but would be in every delta. The manual's limits are unchanged. In the scripted test, 40 s have 8 deltas above 8 KiB without
the sweep, and none with it. The table is no smaller: 588 KB at the end, against 503 KB. The replies of the last 10 s, which the manual promises, take most of it.

**Folds.** The first guess for the remaining bursts was the compaction that still runs once a minute. A profile showed the store's thread instead: a fold on the host
took 130 ms of CPU within 1.5 s, while the main thread needed 70% of the quota. A value was stored anew only after four times its size in deltas, and a fold applied
all of those. It is now stored after once its size. The site's written bytes rose by 1.5%, and folds became rare, because a checkpoint omits the deltas before a new value.
The hot cell's five replicas were not measured apart.

## What stands in the way

The [sender log](sender-log.md) later removed most of this cost.

**5,000/s is missed.** With fixed senders and that offered rate, the cell answered 3,833/s. Its host then used 94% of its quota, which is 49 µs per message, and 73% of its link,
which is 238 bytes per message. So the link would be full at 5,250/s even with a free CPU.

A publish with a message ID changes two entries: that of its connection, for the order, and that of its sender. One entry for both would save bytes and lookups. It would
change the stored format, and a sender's ID must stay valid across connections and protocols. It was not built.

**Partitions.** With `ballot-fight.toml`, the cell acknowledged 99.9% of the messages, but its latency returned only 4.5 to over 12 s after each heal.
That is the [backlog](bugs/k37-hot-cell-backlog.md) at a load of half of the capacity.

A cell still refuses new permanent senders beyond 16,384 in 30 days, which this scenario would reach after seven minutes. Such devices need `Cell-Since`.

## Several hot cells on one host

A cell above 500 messages/s never moved. A host that has been congested for 1.5 s now hands over the least busy of several such cells, one in 3 s, and a member that
has one declines another. With four cells of 2,800/s that hashed to one of 14 boards, b65e81f had 93% late after 20 s. With the change they were on four hosts, and 0.1% were late.
Four cells of 2,000/s without message IDs were held on one host by b65e81f. Those runs had a handler that only counts.
`scenarios/several-hot-cells.toml` has that rate with the heavier sensor type. Its one run answered every message, but 3.6% were late, with the median board at 85% of its quota.

With the sender log, 1.1% were late, three quarters of them in the first 3 s after the warm-up: the third hand-over came 7 s after the first. The pause between them protected nothing,
because a member accepts only one hot cell. A congested host now offers all but the busiest in each pass. Three release runs on a quiet VM then had 0.04% late.

The scenario still fails its check of relay commands: 1.6, 3.4 and 3.8% took over 250 ms. Unlike the other checks, that one includes the 5 s of warm-up, in which one host has twice its capacity.
The late commands amount to 1 to 2.5 s of them, and [runs of different lengths](once-in-order-check.md#several-hot-cells) confirm that cause. The check is unchanged.
