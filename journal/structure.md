# Names, and the split of `Control` and `Transaction`

`Control` had 253 methods and `Transaction` 236, and each method could reach all of its type's state. Four type names
each stood for unrelated things. The protocol decoded MQTT's keys by variant number. None of these changes alters
behaviour, or a stored or sent byte. The golden byte files are unchanged; `layouts.txt` changed in names only.

## Names

| Before | After |
| --- | --- |
| `Record` | `ReplicaRecord` in the protocol, `SessionRecord` in MQTT, `EventRecord` in the sinks |
| `Link` | `ConnectionContext` in MQTT, `SubscriptionLink` in the protocol |
| `Subscriptions` in MQTT | `TopicSubscriptions` |
| `Delivery` | `InboundRequest` in the protocol, `UpdateBatch` in the node. `crates/delivery` keeps the name. |
| *value*, for an event, in `crates/delivery` | *retained* |
| *token* | `Element` in a placement pattern; *fencing token* in the names of functions |
| *floor* | *low watermark* of a sender, *calendar bound* of a cell, *threshold* of a delay |
| *horizon* | *watermark* |
| *screening* | *precheck* |
| *room*, *relief*, *remedy*, *probation*, *relapse*, *ceiling* | *capacity*, *offload*, *resolution*, *hold-down*, *recurrence*, *limit* |

`FencingToken`, `Event::token` and *current value* stay, because the clients and the manual have them. So do the
names built on *current value*, such as `EndedValue`, and `remedy` in a finding's JSON. Older journal entries keep the old words.

## `Control`

It is now 19 types, each with its own state and the services that it calls. `Control` only starts them.

- The calls between files already formed a graph without cycles, except at the adoption of a catalog shard. That revokes
  credentials, applies the key ring and reports rollouts before it returns. A watcher in each service would have opened
  an interval in which a revoked token still works. So `CatalogStore` shares the credential cache with `Authorizer`, and
  has the key file.
- Three types (catalog, authorization, operator) would have left about 180 methods in the third.
- MQTT, the sinks and the server still hold the whole `Control`.

## `Transaction`

`CellEditor` has the value, the versions and the clocks. `EventStore` (45 methods), `TimerTable` (25) and `Outbox` (13)
borrow it, and cannot reach the deduplication entries or a handler. 117 methods stay, half of them for deduplication. Those and
the deferred replies call each other, so they need a change of design, and not only a move.

Instructions under callgrind, in the simulator, which gave the same counts of datagrams and writes for both builds.
Both are optimized without LTO or a profile, and have the assertions of `types` and of the simulator. The second includes the prefix quota.

| Build of `protocol` | Seeds | Counted | Before | After | Change |
| --- | --- | --- | --- | --- | --- |
| One codegen unit | 1 to 4 | The whole run | 5,919,360,151 | 5,919,278,121 | -0.001% |
| One codegen unit | 1 to 4 | Inside `Host::transact` | 3,892,704 | 3,903,066 | +0.27% |
| Incremental | 1 to 3 | The whole run | 4,778,450,186 | 4,777,753,835 | -0.015% |
| Incremental | 1 to 10 | Inside `Host::transact` | 80,901,236 | 81,321,094 | +0.52% |

So a transaction alone is slightly longer. In the incremental build, the largest differences are functions that the compiler
now inlines elsewhere. The simulator's runs are mostly gossip and faults, so the whole run says little about a saturated node.
Callgrind cannot start a real node, and no profile-guided build was compared.

One edit by hand listed a cell's current values before it updated them. A scripted test caught that.

## The prefix quota

| Option | Why not, or why |
| --- | --- |
| The rule travels in `Operation::Transact` | It changes the wire format, and lengthens each write of a session |
| The key layout moves to `types`, like that of the audit log | `EntryKey` would have to move too, or stay a variant number |
| **MQTT defines a `PrefixQuota`, and the node's settings pass it to the protocol** | MQTT decodes its keys with its own types. It costs one field in five structs. |

## Files

| File | Lines before | After | Split off |
| --- | --- | --- | --- |
| `mqtt/src/inbound/mod.rs` | 987 | 545 | One publish, admission, route changes, outcomes, stalls |
| `mqtt/src/outbound/subscriptions/mod.rs` | 865 | 275 | SUBSCRIBE, UNSUBSCRIBE, loading, matching |
| `control/src/backup/mod.rs` | 534 | 369 | The catalog's entries, resumption |
| `server/src/routes/events/mod.rs` | 481 | 161 | Checkpoints, the response |

The next largest are `runtime/src/health/mod.rs`, `protocol/src/replica/maintenance.rs`, `protocol/src/host/execution.rs`
and `delivery/src/consumer.rs`, with about 600 lines each. They were being changed, or are on the main job's path.

Both function orders name symbols by module and type, so each move renamed their lines. A missed line costs memory, and
no test shows it. Of the 42 lines that the last split changed, 37 match a symbol of a debug build.

## What a search did not find

- No public function, constant or field that nothing uses, and no unused dependency, by counting identifiers.
- No logic written twice among the 60 longest pairs of similar passages. They are imports, constants, argument structs and tests.
- No code only for old programs. The `legacy` modules and the migrations read released data.
