# Collecting the swarm's status

## Problem

`status`, `doctor` and the dashboard need counts over all cells, most of all while some have no
quorum. They must stay cheap at 1,000 nodes.

## Options

These were computed, not built.

| Option | Cost |
| --- | --- |
| Inspect each cell | 50,000 quorum reads per refresh, and a timeout for each unavailable cell |
| Gossip a report of about 300 bytes per node | Permanent traffic that grows with the swarm, with nobody watching |
| **Ask every live node on demand** | One small exchange per node and refresh |

Each cell is counted by the first live member of its config, so the reports add up with no list of
cells on the wire. The same count under a hypothetical failure answers "what if this strip fails?"
from the real configs. The browser test checks that a prediction equals the count after the failure.

The collecting node caches the result for 5 ms per member, which holds it to about 60 kB/s for any
swarm size and number of viewers. A cell with no live replica is counted by nobody.
