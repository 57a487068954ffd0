# Bursts of maintenance

## Problem

In [target B with rules](target-runs.md#target-b-with-less-cpu-per-message-and-a-balancer-that-recovers), 3.1% were late for 10 s at 280 s, without a fault. In C, [one node was killed](target-runs.md#the-killed-node).
The metrics of those runs showed three separate causes. The guess that all stores reach one stage together was right for one of them.

## The clock wrote ten times a second

From 230 to 300 s, and again from 490 and 570 s, each board of B made 25 more syncs a second than it committed, outside the store. The card was busy for 26% of the time instead of 21, and the CPU rose from 146 to 156 ms/s.
A had the same in waves of 10 to 20 s, and C from 130 s to its end. No site of 24 boards had it. 96 nearly idle boards reproduced it after a minute, and inotify showed 7 writes of `observations.dat` per board and second.

The table of timelines was full. It reserves entries for stopped timelines, and a timeline counts as stopped when its heartbeat is 30 s old. So the old timelines of running nodes displaced each other without end.
Each such change counted as news: the node wrote its clock, and began exchanges at 20 a second, which brought the next change.

| Option | Verdict |
| --- | --- |
| Limit the rate of the writes | It keeps the exchanges, and delays a write that matters. Not built. |
| Reserve entries only for former references | Each timeline of an isolated node can pass that test. Not built. |
| **Only timelines that were used within a minute, or lack an upper bound, are news** | Chosen. In the simulator, most of 64 nodes wrote in 90 to 114 of 150 s before, and none in over 15 afterwards. |

The table still changes, so exchanges in such a site carry all of it, every 2 s.

## Small partitions folded all at once

A board has a partition for each first member of its cells, so a few system cells from all over the site give it tens of partitions of 4 KB. They never have enough chunks for a fold, and each keeps every checkpoint in which it has a chunk.
The limit on disk space then folded them one after the other, and freed nothing until the last. On 15 boards of B, a board made 16 such folds in 6 s, and its files fell from 91 to 46 MB.
That site had only 0.07% late at that moment. On 300 boards there are more such partitions, and the clock's writes came on top. The rise of the loads was an effect: boards handed over cells, one for each load.

Each partition now has its own random limit on the space that it spans, below the limit on all files. With 40 small partitions, the most folds after one checkpoint fell from 41 to 11.
The same 15 boards then spread those folds over 50 s, and held every window at 1,200 messages/s each, with at most 0.05% late. It was not run on 300 boards.
Small partitions are folded nearly twice as often, because the new limit also counts the files with header blocks.

## A hot cell's deltas were collected in memory

The killed board's last sample has 6.8 MB of reads in 29 requests, 3.3 MB of writes and no load, so it was in a fold. A fold divided its memory into passes by the number of cells, which limits nothing if one cell has most
of the deltas, and then copied them once more. A checkpoint and a load did the same. Our guesses had been send queues, transfers and catch-ups; a link of 10 Mbit/s cannot bring 5 MiB between two samples.

| Peak of one cell that gets all deltas, MB | Before | After |
| --- | --- | --- |
| A checkpoint or fold | 9.0 | 1.8 |
| A load, beside the cache of chunks | 2.9 | 0.6 |

All three now apply a cell's deltas every 256 KiB, and a checkpoint continues a cell in the next chunk. The kill itself was not reproduced on a board.
A load still copies its cell's records from both memtables, which is up to 6 MB if one cell has filled them.

## The number of files

A test allowed two files beyond one per partition. The cause was real: small partitions merge, each by its own fold, so nothing bounded the files of one partition.
It is now folded again beyond eight. The tests' small stores use one, so their bound needs no allowance. Using one everywhere would rewrite about a megabyte for each small partition after a repair.

## A's burst at 540 s

It was no maintenance. Folds stayed at 0.1 a second, while 160 cells were taken over and the hand-overs followed. A wave of the clock's writes fell into the same 10 s, but so did five others without an effect.
