# Gossip

## Problem

Cells with timers fail over when their host turns `Down`, so a silent node must be `Down` on every
node within about 3 s, even when a twelfth of the site fails at once. Idle cost must not grow with
the swarm, and partitions and reboots must not move replicas.

## Why not foca

Judged from the source of foca 2.0.0; it was not built into the node.

- It probes one member at a time in shuffled order, so detection time has a long tail (see below).
- Its `Down` is final for an identity, so every return needs a new one.
- Its members are a `Vec` with linear lookups; the protocol asks for a status on every message.
- It has no anti-entropy, grace period, persistence, removal list or check for duplicate names.

We would still have written a second table and everything but `probe.rs` and `broadcast.rs`.

## Design

Each node probes its two successors on the ring of replica IDs every 700 ms. A probe fails after
five attempts in 1 s, four of them also through a relay. A change is broadcast for five rounds of
100 ms to three random peers and the successor. Acknowledgements carry a table digest; after a
mismatch a node pulls the buckets that differ. A seed returns only four peers to a joining node,
because sending a table of about 90 kB to 1,000 nodes would occupy its link for over a minute.

## Measurements

Simulated time, 10 Mbit/s links, 1% loss, 80 header bytes per packet. Handshakes, encryption and
other traffic are not modelled. Detection has 20 trials and the other rows one. CPU includes the
simulator, on an 8-core x86-64 VM shared with other builds.

`NODE_COUNT=300 cargo test --release -p cellswarm-membership measure_ -- --ignored --nocapture`

| Nodes | 30 | 300 | 1,000 |
| --- | --- | --- | --- |
| 3, 25 or 84 failures `Down` everywhere, median / worst | 1.8 / 1.95 s | 2.05 / 2.35 s | 2.2 to 2.3 s (only 4 trials: seeds 10 to 13, 6 s after the join) |
| Idle traffic sent per node | 0.60 kB/s | 0.60 kB/s | 0.60 kB/s |
| Idle CPU per node | 5 µs/s | 7 µs/s | 21 µs/s |
| False suspicions in 300 idle seconds | 0 | 0 | 0 |
| All join through one seed | 0.5 s | 1.75 s | 4.45 s |
| Whole-site restart | 0.5 s | 1.45 s | 2.9 s |
| A third rejoins after the grace period | 0.55 s | 1.9 s | 4.95 s |
| Traffic per node at 30% loss | 11 kB/s | 38 kB/s | 71 kB/s |
| False suspicions in 20 s at 30% loss | 57 | 392 | 1,330 |
| Recovery after that loss | 0.45 s | 0.85 s | 1.4 s |

## What each part gains

Each row changes one thing in commit e7a9a91, which had three broadcast rounds.

| Variant | 25 of 300 `Down` everywhere, median / worst |
| --- | --- |
| Unchanged | 2.05 / 2.1 s |
| Random probe targets instead of ring successors | 2.6 / 3.2 s |
| No extra successors after a missed attempt | 2.05 / 2.5 s |
| Broadcast without the successor (three packets a round instead of four) | 2.7 / 4.35 s |

| Rule removed | Test that then fails |
| --- | --- |
| A failure in another node's table is probed, not adopted | `healing_a_partition_marks_no_reachable_node_down` |
| A node that gets no acknowledgements spreads no suspicion | `node_with_one_way_link_spreads_no_suspicion` |
| The grace period runs only while a majority is reachable | `site_restart_in_any_order_keeps_placement` |
| Records older than the retention are not adopted | `stale_tables_do_not_reintroduce_a_deleted_member` |

## What went wrong

- Three broadcast rounds sufficed at 300 nodes, but at 1,000 detection took 2.25 / 3.7 s. The likely
  cause is a node that loses its predecessor, is missed by the random rounds, and then waits for
  anti-entropy and its own probe. Five rounds have the same peak rate, but raised the traffic of
  300 nodes at 30% loss from 27 to 38 kB/s.
- When two nodes claimed one name at once, some tables kept the loser, because the winner never saw
  the conflict. A node that rejects a claim now tells the claimant.
- A node resumed after a long suspension read old failure reports from its socket, gave them the
  current time, and reintroduced a deleted member. Updates older than an hour are now ignored.
- The one-way link test first passed without the rule that it tests, because it skipped the first 3 s.

## Limits

- If half or more of the members are lost at once, none is evicted until an operator removes some.
- A retired replica ID takes its name back if its disk returns at its successor's address, after that
  one's eviction, or while most members are down. Only removal is permanent.
- A duplicate name is detected only while the two nodes can reach each other.
- Removed replica IDs are kept forever, at 8 bytes each.
