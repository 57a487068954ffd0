# The cost of deduplication

## Problem

A sender had one entry with all its recent replies: up to 100, or 2,048 with a retry window. Each message decoded, encoded, hashed and compared that entry.
With 300 senders at 2,000 messages/s, every entry changed several times a second, so a replica that was slightly behind fetched nearly the whole table in a failover. One cell's table had reached 975 KB.

## Options

| Option | Result |
| --- | --- |
| Keep fewer replies | Rejected. The manual promises the replies of the last 10 s, and a retry after a failover needs them. |
| One key per reply | Not built. Each message would insert one key and delete another, and a key is as long as a short reply. |
| **The entry keeps at most 16 replies. Older ones move to immutable blocks of 16.** | Chosen. A new message reads no block, because the entry has their highest sequence. The entry's encoding only gained an optional last field, so an old entry is split by its sender's next message. |

A block stores sequences, versions and bodies as differences. Its key sorts after the entries, so the part of the table that changes is contiguous.
The entry of an MQTT connection no longer stores the bodies of successful replies, which no MQTT client receives.

## Result

`hot_cell_keeps_a_small_table_and_fails_over_with_a_small_transfer` sends 2,000 messages/s from 300 senders in random order, with replies of 17 bytes. The byte counts are deterministic.

| | One entry | Blocks |
| --- | --- | --- |
| Table | 619 KB | 391 KB |
| Fetch by a replica that is up to 200 ms behind | About 570 KB | 202 KB |
| Bytes per message to each follower | 40 | 54 |

The last row is the price: a reply is replicated once in the entry, and again, packed, in its block.
On the host of a TypeScript cell with 300 MQTT senders and message IDs, the functions of deduplication took about 2.5% of the samples. Finding pages in tables, for all sections, took 3%. No like-for-like CPU figure was taken for the single entry.

## What failed

- The first version dropped old blocks only when it wrote a new one. A simulator test showed that an idle sender then kept more replies than the stated limit. Blocks are now also checked once per second, which took the table from 428 to 391 KB.
- The expected fetch was under 150 KB. The entries alone are about 70 KB, and each added or dropped block invalidates a chunk of the transfer that is several times its size.
- The cache of decoded entries was a list. That was harmless with 4 runs per turn, and quadratic once runs were batched.

## What remains

A sender whose sequences have gaps still has up to 256 ranges in its entry. A source cell's inbox entry still has up to 64 outcomes. Both are decoded for each message.
