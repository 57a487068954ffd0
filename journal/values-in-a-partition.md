# The values that a connected relay missed in a partition

## Problem

In a three-way partition of 300 boards for 15 s, 1 or 2 of about 3,400 values "did not reach a connected relay", in [three of three runs](queries.md#on-300-boards).
The check says that of a value whose relay still received packets 5 s after the reading's PUBACK.

## Runs

`three-way-partition.toml` with `device-site.toml` at a lower rate, on one loaded machine, with optimized builds of ccd77682. A temporary change of the load generator
made more readings cause a value, and printed the times of each missing one and of its relay's connections.

| Boards | Readings/s | Values | Missed by a connected relay |
| --- | --- | --- | --- |
| 24 | 400 | 3,539 | 0 |
| 96 | 900 | 7,497 | 0 |
| 192 | 1,200 | 31,714 | 5 |

In the last run, 98% of the relays' connections ended 5.1 to 6.8 s after the scheduled cut. The five:

| Seconds after the cut: PUBACK of the reading | Last packet of the relay's connection | SUBACK of its next one |
| --- | --- | --- |
| 0.9 | 5.9 | 16.4 |
| 1.4 | 6.6 | 15.9 |
| 0.9 | 6.3 | 16.3 |
| 0.9 | 6.6 | 16.1 |
| 0.9 | 6.6 | 16.1 |

## Result

**The promise held.** Each of the five was emitted after the cut, by a cell that still had a majority on its sensor's side. The relay's node answered pings until it found that it had no majority,
and then closed the connection. The [manual](../docs/events.md#delivery) allows about 10 s for that, and the check assumes 5. The values then expired, 4 s before the heal, so no later connection could get them.
Every other missing value was acknowledged at most 2.9 s before its relay's last packet.

Nothing was changed: the verdict already permits such values in a partition. The sides of the five cells and relays are inferred from these times, and the runs of 300 boards were not repeated.

A wrong guess: a node sends SUBACK for a cell that it cannot read, and its first read then brings only the current value. That can skip a value too, but none of the five followed such a SUBACK.
