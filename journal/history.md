# History in a cell

## Problem

A week of pH needed a database beside the swarm. Kept in a cell's state as JSON, one-minute samples reached the
256 KiB limit after about a week. The aim: an hour at 10 s and 30 days at one hour, in bounded space, for tens of bytes of delta per sample.

## Design

Three tiers (10 s, 5 minutes, 1 hour) of minimum, mean, maximum and count, in the metadata section of the cell's value.
That gives replication, failover, backups and exactly-once for nothing. The section is not paged, so size matters more than speed.

| Choice | Alternative | Why |
| --- | --- | --- |
| A sample is in one tier, and an old block is folded into the next. | Add each sample to all tiers, as a round-robin database does. | One patch instead of three, each with its own 7-byte key. A read merges the tiers instead. Not built. |
| A tier keeps a number of blocks. | It keeps a span of time. | With a span, one wrong `time set` to 2099 erases everything at the next sample. |
| The block farthest from the present goes first. | The oldest. | After such a mistake the blocks of 2099 would be the newest for ever, and every true sample would be folded at once. |
| Decimal digits with a scale, else the 8 bytes of an `f64`. | `f32` | A reading of 6.51 takes 2 bytes instead of 4, and a meter at 123456789 stays exact. |
| A series has a one-byte index. | Its name in each key. | A new block's key is sent whole, and a name has up to 64 bytes. |
| A new series beyond 16 fails the run. | Evict the least recent. | Eviction would silently lose 30 days to a typo. `deleteSeries` makes room. |
| `restore --cell` adds what precedes the first stored bucket. | Replace the series; or leave them. | Replacing erases true readings. Leaving them loses the history of a cell deleted by mistake, whose sensor has already created it again. |

## Measured

Bytes of delta per sample, without the checksum that every delta has, over 20,000 samples (`crates/types/tests/history.rs`):

| Samples | Mean | Maximum |
| --- | --- | --- |
| Two decimals, every second | 20 | 42 |
| Two decimals, every 5 s | 19 | 65 |
| Two decimals, every minute | 20 | 74 |
| Two decimals, every hour | 49 | 52 |
| Arbitrary numbers, every 5 s | 33 | 107 |

I had guessed that no delta exceeds 100 bytes. The sample that opens a block can also fold two tiers, each with three 9-byte numbers.
A series with all tiers full of two-decimal readings has 14.5 KB.

My first read chose its interval from the buckets that overlap the range. An interval such as 70 s reaches beyond the range, into a
coarser bucket. The range is now widened to whole intervals first.
