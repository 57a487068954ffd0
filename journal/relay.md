# Relaying large deltas

## Problem

A hot cell's host sends each batch four times, and its link is full while the followers' links are idle. An earlier
entry rejected a relay without building it, because it would add a hop and a failure mode to every commit. That was
wrong for the right topology: the host and two relays are already a majority.

## Design

A delta of at least 700 bytes goes to two followers, and each passes it to one other. All four vote directly. Any
retransmission is direct and ends its pair, so the existing timeouts and gap reports handle a failed relay.

`boards-5/hot`, 200 senders, 2 s steps, three alternating runs on a 32-core VM. The candidate also has the batched
votes, which one cell does not use.

| Offered | Direct (291d200) | Relayed (9281188) |
| --- | --- | --- |
| 10,000/s | 9,630 to 9,690/s, p50 36 to 40 ms | 9,800 to 9,960/s, p50 7 to 8 ms |
| 16,000/s | 8,760 to 9,320/s | 15,574, 15,080 and 13,206/s; the last had a p99 of 383 ms |

Commit 9281188 has the switch `X_NO_RELAY`. On an 8-core VM it gave 9,200/s without and 14,900/s with the relay.

## Costs

- A commit no longer takes the fastest two of four equal paths. At 5,000/s, p99 was 29 ms with the relay
  and 17 ms without, in one run each.
- If both relays fail at once, a commit waits for the 100 ms retransmission.
- A live relay with a full link defers its transfer, and its target waits too ([heavy-node.md](heavy-node.md#not-solved)).

## A chain, and the collapse of a hot cell on a full link

`boards-5/hot` sends 77 to 80 bytes per message on the host's link, which allows about 16,000/s. From 13,000/s on, a step sometimes collapses to 6,000 to 9,000 answers/s,
at 120 to 160 bytes each. Counts by message type showed mostly direct `Accept`s then: the pairs had ended, and only idle followers form new ones. None of these remedies helped, in one or two runs each:

| Remedy | Highest held rate |
| --- | --- |
| None | 13,400 to 16,000 |
| Pair busy followers that expect the same base (1f894f3) | 13,000, not 16,000 |
| At least 25 ms between proposals (3704419, `X_MIN`) | 14,500, not 16,000 |
| One chain through all followers (3704419, `X_CHAIN`) | 12,000, not 14,500 |
| The last two together | 12,000 in one run and 16,000 in another |
| No pause of the event loop | 15,000 and 16,000; a collapsed step answered 11,300 to 13,700/s |

So the lost pairs are probably a symptom. In a collapse, all nodes together send 200 to 240 bytes per answer instead of 140, so the deltas themselves grow. The likely
reason, which was not confirmed: with over 16 calls in flight per sender, each reply is replicated twice, in its sender's entry and again in a [block](deduplication.md).

On `boards-15/hot`, every build held 14,000/s before a step of 24,000. Of the four steps at 14,000 and 15,000 after it, one failed without the pause and two with it (42fb535), and all four with 3704419 and its switches off.
The build from before batch-encoding.md failed the first two. So the pause probably prolongs a collapse. Omitting it while large messages are in transfer was not tried.
