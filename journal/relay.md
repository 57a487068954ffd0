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

## Not built

One chain through all four followers would leave the host a single copy, for about 26,000/s (computed). Every
commit would then wait for two store-and-forward hops, and depend on one node. It would still not reach
the peers' batching owner, and a site needs 2,000/s.
