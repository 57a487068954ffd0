# The catalog and code distribution

## Problem

Every request needs a token and a method list, and every host needs code. They must change atomically through any node, but a call must not depend on one cell:
300 nodes that read a catalog cell for each request would send it 10,000 reads/s over one 10 Mbit link, and its failover would stop the site.

The alternatives below were rejected by calculation, not built. Measurements are from a dev-profile build on loopback, on an 8-core VM shared with other builds
(load average 20 to 45), with counters from `/metrics`. Counts are meaningful; times are upper bounds. Nothing here was measured on capped links.

## Catalog

| Option | Why not |
| --- | --- |
| A quorum read for each request | Above. |
| Gossip with last-writer-wins | Two concurrent deployments get one number, and cells compare numbers to refuse old code. |
| A cache that expires | Calls fail when it expires while the catalog cell is unavailable, and after a whole-site restart. |
| **One cell orders changes; every node keeps a copy on disk** | Chosen. The price: a partitioned node accepts a revoked token until it reconnects. |

A change is announced to every member as a delta. A node that missed one fetches the whole catalog from a random peer, and from the cell only after two misses.
A miss (unknown token, type or method) needs a quorum read, which any client can trigger. Each node therefore shares one read among all waiting requests
and spaces reads by 2 ms times the member count, which caps the swarm at 500 reads/s. Ten clients per node with a wrong token, for 3 s:

| Nodes | Responses (all 401) | Quorum reads |
| --- | --- | --- |
| 7 | 5,589 | 1,370 |
| 30 | 2,095 | 1,335 |

At 1,000 nodes, repeated misses on one node wait up to 2 s each.

Two corrections during design:

- A plain counter as the revision is wrong. `recover` can take the cell back, and the counter would then give one number to two catalogs.
  The revision derives from the cell's version, which includes the generation.
- The first version announced only to members that gossip reported alive. A node that has just returned can serve clients before every peer knows,
  so members that are down get the announcement too. That adds 250 ms to each change while any member is down.

## Code

A module is about 100 KB, or 86 ms on a board's link. One sender to 1,000 nodes would need 86 s, and fetching from the module's cell puts the same load on its host.
Instead the deploying node pairs each node that has the module with one that lacks it, so the copies double in each round: 10 rounds for 1,000 nodes.
This runs before the commit. After it, each call demands the new deployment, and all traffic of the type would wait for the transfer.

Three upgrades of `kv` (108,086 bytes) at each size. The copies include the writes to the module's own five replicas.

| Nodes | Copies sent by the deploying node | By all nodes | Time |
| --- | --- | --- | --- |
| 7 | 5.2 | 12.5 | 0.09 to 0.14 s |
| 30 | 6.3 to 7.3 | 36.3 to 36.6 | 0.30 to 0.51 s |

A node without a module first tried three random peers in turn, one module at a time, and a silent peer cost 1.5 s each time. The independent check
found failovers of up to 9.3 s to a node that had just been wiped. The node now asks five peers at once whether they have the module, and fetches from
the first that says so. A type that a request waits for goes before the others.

Module cells are never deleted, because a deletion could race with a deployment of the same hash. A node's cached files are removed once unused.
