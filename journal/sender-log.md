# One log for the messages of a hot cell

## Problem

With 400 MQTT senders that use message IDs, a hot cell answered 3,855 of 5,000 offered messages/s (`hot-cell-capacity.toml`, c4a88e2, `quick` profile, six cores of a busy VM).
Its host was at 90% of its quota and 83% of its link: 47 µs and 270 bytes per message.

A batch of 125 messages has about as many senders, so merging gained nothing. Each message had two entries decoded, encoded, moved within their leaves, hashed and compared.
Each reply was replicated in its entry, and again in a [block](deduplication.md).

## Roofline

At 5,000/s, the host has 40 µs and 250 bytes for a message. A queue needs about a tenth of the CPU to be spare.

| Per message | Cannot be avoided | Before | With the log |
| --- | --- | --- | --- |
| The script process | 8 µs, with this engine | 8.8 | 9.3 |
| The board's own 47 devices, the kernel and the commit thread | About 8 µs | | |
| All threads of the node | | 38 | 30 |
| Deduplication in a delta | 4 bytes of hash, 2 senders and the reply: about 12 bytes | About 90, estimated | 17 |
| Sent by the host | Two deltas and a reply: about 90 bytes | 270 | 124 |

## Options

| Option | Result |
| --- | --- |
| One entry for the connection and the sender, the [earlier plan](changing-senders.md#what-stands-in-the-way) | Not built. A gateway's connection has many senders. It saves at most half, and nothing for a cell without message IDs. |
| Short entries that point into a log of replies | Not built. Each message would still change two keys. |
| A log, and logged entries moved out of the reach of compaction | Not built. Their long replies would have needed a second bound. |
| **A log; entries stay where they are, and are stored once before their first missing record expires** | Chosen |

A sender gets a *slot*, a short number, once the cell has had 66 messages for each second between two of its own. The test needs no stored state, and fails for
a cell with few senders, whose messages merge anyway. Errors, replies over 1 KiB and first messages still go to the entry. The host keeps the entries of up to 1,792 slots decoded,
and a new host replays the log. A retry searches it from the end. Compaction and eviction first store all cached entries, so their rules are unchanged.

The log has at most 512 KiB, which at 70,000/s lasts half a second. So an expiring record that is still within its sender's retry window, or is its latest, moves into the entry.

## Result

| Deterministic, from the scripted tests | Before | After |
| --- | --- | --- |
| Bytes to each follower, for a call with one ID and a reply of 17 bytes | 54 | 27 |
| Table after 48,000 messages of 300 senders | 391 KB | 273 KB |
| Fetch by a replica that is 200 ms behind | 202 KB | 10 KB |
| Table with changing senders | 588 KB | 389 KB |

| Held on the direct path, one run each | c4a88e2, release | With the log, `quick` |
| --- | --- | --- |
| `boards-5/hot` | 10,834/s | 18,221/s |
| `boards-15/hot` | 11,491/s | 16,251/s |
| `loopback/hot` | 64,000/s | 66,834/s |

With the log alone, `hot-cell-capacity` answered every message in three runs, but 2.9, 7.5 and 10.6% were late, at 95 to 98% of the quota.

**The allocation cache** of 256 KiB overflowed in each batch, and glibc had 9% of the main thread's samples. With 1 MiB it had 2%, and the cache itself 1% more. A node now uses that size while it has 8 MiB of headroom.

With both, in plain release builds that ran in this order on one quiet 8-core VM, for 30 s each:

| `hot-cell-capacity` | Answers/s | Late | Host's quota | Its link |
| --- | --- | --- | --- | --- |
| The log and the cache | 4,953 | 0.06% | 88% | 51% |
| c4a88e2 | 4,094 | 95.6% | 80% | 93% |
| The log and the cache | 4,953; 4,954 | 0.05; 0.04% | 83; 90% | 51% |

That is 34 to 36 µs per message. The slower VMs above would probably not hold it without a profile-guided build, which was not measured. Two of those runs failed the check of the other cells' relay commands, with 3 of about 270 late.

## Departed senders

Earlier runs of `changing-senders` lasted a minute. One of 360 s had a burst every 60 s, which grew with the departed senders: 2.3 to 4.4% of all messages in its 10 s, and 2.5% of the hot cell's in the worst window.
It was the compaction, which ran only to find idle connections, and decoded up to 22,000 entries. A cell with a log now examines 24 keys in each batch instead. Near the limit of 8,192 connections
it evicts them after 120 s, so the compaction at that limit is needed only above 68 new connections a second. The same run on the same VM then held every window, with 0.72% late in the worst (`quick` profile).
Both runs had about 160 errors in 720,000 messages. A shorter run had such errors only as `overloaded`, which a device counts when it cannot write for 1 s; these were not examined.

## What failed, and wrong guesses

- **Proposals every 40 ms** instead of 25 left the host at 94%, and made 14.5% late.
- **Utilization says little.** A host with less work per message runs smaller batches, and stays at 94 to 98%. Runs with and without the larger cache could not be told apart, because the VM's speed varied by 30%.
- All senders got their slots together, so their first records expired together, in one delta above 8 KiB. A batch now stops the expiry by age after 32 changed entries.
- A restore raises the version by a generation, which looked like a busy cell.

## What remains

The host's main thread has a flat profile: the exchange with the script process 13%, its own devices 12%, receiving 12%, sending 8%, applying the effects 7%, deduplication 7% and the forecast 6%.
A run's writes go into an overlay and then again into the table; applying only the last of a batch could save about a tenth.

**The limit of 16,384 permanent senders stays.** A publish has no time or version, so a cell that forgot a sender could not tell its retry from a new message. At 40 new senders a second,
30 days are 100 million of them. A filter with false positives would refuse new senders, and one with false negatives would repeat messages. Twelve bytes for each departed sender
would only move the limit by a factor of five.
