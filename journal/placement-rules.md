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

## The gain per message

24 boards on cards, the `quick` profile, 500 messages/s per board for 20 s, three alternating pairs of runs. The scenario is
`target-b-rules` with `target-b-rules-small`, and `placement={}` for the runs without a rule.

| | CPU, µs | Packets | Bytes | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| No rule | 246; 227; 251 | 3.30 | 572 | 76; 73; 74 | 174; 165; 167 |
| `--node` rule | 214; 219; 222 | 2.29 | 360 | 56; 56; 58 | 112; 106; 109 |
| The emulation: no rule, with the destinations of 300 boards | 287 | 4.15 | | | 173 |
| The emulation: local | 216 | 2.22 | | | 98 |

The rule reaches the emulation's own figures. Its gain here is only 9% of the CPU time and 31% of the packets, because an ingress
with 23 destinations shares packets, and one with 299 hardly does. The 26% and the half are therefore unconfirmed until a run on 300 boards.

Through the loss of a strip at 30 of 60 s, one run each. The fixed task shows how fast the machine was.

| Per board | Fixed task, ms | CPU, µs; of the quota | Late before; after | Remark |
| --- | --- | --- | --- | --- |
| 1,000/s | 8.9 | 148; 77% | 0.05; 0.05% | Held. The worst failover took 0.95 s. |
| 1,200/s | 6.7 | 115; 71% | 0.18; 6.0% | The generator's fault, see below |
| 1,200/s | 11.9 | 155; 96% | 0.41; 2.0% | Out of CPU, with 4.5% steal time |
| 1,200/s | 9.9 | 153; 95% | 0.29; 4.8% | Out of CPU |

In the second run, 87% of the late messages entered at two boards. Each thread of the generator published to only two boards, so all devices
of a failed board reconnected to one other. The cells now rotate over the boards. The host balancer was not the cause: it handed over 2 cells after the setup.

## Moving cells

`scenarios/rule-change.toml` adds a node rule for 4,000 cells on 24 boards, at 300 messages/s per board. A host charges each step with the
share of its messages that the cell has, times three commits, and allows 0.5% of its messages to wait.

| Design | Steps in 120 s | The last step | Worst window of 30 s | Packets per message, whole run |
| --- | --- | --- | --- | --- |
| The host first, and the followers as optional moves at one a second (472b2c8) | 5,906 | Not finished | 0.17% late | 5.08 |
| All replicas at the paced rate, until a member changes (chosen) | 9,463 | 43 s | 0.59% late | 3.79 |

Moves without the pacer were not measured.

A rule can select a zone that is too small for its cells. A full node refuses a replica only after the seal, which would leave the cell with a
bare majority. So a pong says whether its sender is full, and such a node joins only a cell that lacks a member.

## What remains

- Target B with rules is not held after the strip loss on 24 boards, in a build without LTO, PGO or the later work on the device path, and has not been run at full size. At 1,200/s per board the main thread is the limit; the links are a third full.
- The Rust client predicts a cell's host without the rules. Its first call of a ruled cell takes a further hop, and it then uses the host that answered.
- A cell that has not moved yet is found through the directory, unless the ingress has a route. Asking the previous rules' target would save that read.
- A rule is not checked against the memory of its zone in advance, and `decommission` does not warn that it weakens a zone; `doctor` reports both afterwards.
- The dashboard shows neither zones nor rules.
