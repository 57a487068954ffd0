# Placement

## Problem

Every ingress node and client maps a cell to its replicas, and all must agree, on 64-bit x86 and on
32-bit ARM. A power strip or a rack must not take a cell's majority. Real sites have racks that
cross strips, strips of very different sizes, and nodes without labels.

[neighbors.md](neighbors.md) narrows the followers in larger swarms.

## Decisions

**Cost function.** A member's cost is `-ln(1 - x) / weight` for a uniform hash `x` of its name and
the cell ID. Floating-point logarithms differ between math libraries, so the logarithm is a
257-entry integer table with interpolation. Since `x <= -ln(1 - x)`, one multiplication rejects most
members before the lookup. One pass keeps the 10 best members on the stack; nothing is sorted.
Weights 1:2:3:4 give 10, 20, 30 and 40% of first ranks over 100,000 cells.

**A greedy walk is not enough.** Skipping members whose domain is full can dead-end when racks
cross strips, although a valid set exists. Relaxing the cap there gives a domain an avoidable
majority: with the greedy walk alone, `no_domain_holds_an_avoidable_majority`, which compares 1,500
random topologies with an exhaustive search, fails. Members are edges between strips and racks, so
the selection is a bipartite matching, and an augmenting path resolves each dead end. Feasibility
then no longer depends on the cell, so the caps are computed once per member set and
`get_fault_tolerance` holds for every cell. If a power and a rack majority cannot both be avoided,
power wins.

**Uneven domains.** The largest domains' caps rise until the small ones need at most twice their
share, but never to a majority. With strips of 200, 25, 25, 25 and 25:

| Cap of the large strip | Highest load / mean | Strip failures survived |
| --- | --- | --- |
| 1 | 2.4 (computed, before hash variance) | 2 |
| 2 (chosen) | 1.90 (measured) | 1 |

The rule against majorities comes first, so strips of 297, 2 and 1 put every cell on the three
nodes of the small strips. Only relabelling helps there.

**Missing labels.** Each unlabeled node is its own domain, which keeps load even. The tolerance
report assumes the worst instead: that all of them fail together with the labeled domains.

**Too few members.** Decommissioning and evicted members complete a target that would be short.
Otherwise five nodes with one dead could create no cell after the grace period.

## Measurements

`cargo test --release -p cellswarm-membership measure_placement -- --ignored --nocapture`, best of
7 on an 8-core x86-64 VM shared with other builds; load over 50,000 cells.

| Topology | Build | Select | Highest load / mean |
| --- | --- | --- | --- |
| 7 nodes, 6 domains | 2 µs | 0.23 µs | 1.14 |
| 30 nodes, 6 domains | 3 µs | 0.66 µs | 1.02 |
| 300 nodes, strips of 25, racks of 15 | 31 µs | 1.7 µs | 1.12 |
| 1,000 nodes, strips of 25, racks of 15 | 85 µs | 2.8 µs | 1.20 |
| 1,000 nodes, 6 domains | 54 µs | 4.0 µs | 1.20 |
| 300 nodes, uneven as above | 46 µs | 3.5 µs | 1.90 |

Costs use only `u64` arithmetic. A wasm32 build reproduced the golden values of the plain and the
weighted site; `scripts/test-architectures` compares the placements of ARM and x86-64 nodes.
