# Placement rules

## The problem

A device's cells were spread over the whole site. Each publish crossed a link to the host and back, on hops that no replica
covers, and a three-way partition failed 89% of all messages. An emulation, in which the load generator published at each
cell's host, took 26% less CPU and half the packets.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does a config record? | The revision of the whole rule set, compared with the host's catalog revision | The revision of the cell's own rule: a removed rule has none, so a stale host would move the cell back into the zone. A counter of its own: `recover` can lose the last change of the catalog, and a config with that revision would never be repaired again. The catalog's revision only rises. |
| How is it encoded? | A flag in the member count, then the revision; nothing while it is 0 | A third field: directory values and five disk formats hold configs in the positional encoding, and each would need a migration. An empty member list as the marker: the fixture of disk format 5 has such configs. |
| Where is a name with an unknown zone refused? | In the cell, as the stored outcome of its first run | At the ingress, which needs no register. But an earlier attempt can be on its way through a node with older rules, and would take effect after the refusal; a send would run its `onError` and arrive too. The register counts as deleted and becomes dormant. |
| An existing cell whose zone is unknown | The site-wide target | No target: it would never be repaired, and a restore into another site would have nowhere to put it. |
| A zone with fewer members than replicas | Followers from other zones | A shorter config would weaken the promise of three disks. |
| A zone with evicted members and no spare | The evicted members stay in the target | Followers from other zones would restore the fifth replica. But a room that loses two boards for the grace period would then depend on its uplink. |
| Overlap | Refused, by a search of the product of the two patterns' automata, which also gives a name for the error | An order of precedence: adding one rule would silently move another's cells. |
| Zones of the members file | Appended to the file | A new field in the record: the file of an earlier release would not decode, and a node without it waits for its peers. |

Wrong guess: the first overlap search accepted an empty instance name, so `t/*` and `t/*` "both match `t/`". The property test found it.
