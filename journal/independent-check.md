# The independent check

This is a model-written check by an author who did not write the code. Its Python client and checker
share no code with the project and are not in the repository. They use `cellswarm dev`,
`cluster.json`, HTTP, the command line, signals and the data directories.

All runs used dev-profile binaries on an 8-core VM shared with other builds, at a load average of
35 to 75. The binaries came from working trees at 783b8d1, 75f07ee, 85870fe and 9bc1af9, some with
changes that had not landed yet.

## Promises

| Promise | Check | Result |
| --- | --- | --- |
| Durable | Each acknowledged append is in the final list, at the index in its reply | Held, except finding 2 |
| Linearizable per cell | A read is a prefix of the final list. Reads, writes and `Cell-Version` follow real-time order. | Held |
| Once | No value occurs twice. A retry gets the same reply, marked as a duplicate, or a sequence error. | Held; see 4 |
| No divergence | Nothing is answered without a majority. An isolated or wiped node answers 503 by the deadline, never 401 or 404. | Held |
| Failover within 5 s | Time until 24 idle and 2 busy cells all accept a write | Held; see 5 |
| An error states the effect truly | A message whose attempts were all refused is absent | Findings 3 and 6 |
| An empty, old or corrupt disk does not vote; a copied one stops the node | Commit on A, B and C only, stop them, damage C, read through C, D and E, then start A | Held |
| Sends take effect once and in order | The destination's list is 1 to N | Finding 1 |
| Timers fire once, also with no request after a failure | Firings are counted, and observed in another cell | Held |
| Events are ordered and resume on any node | A reconnecting subscriber gets 1 to N | Held; see 7 |
| Every node serves an acknowledged deployment; one migration per upgrade | Two upgrades and a rollback | Held |
| A failing handler changes nothing | Exceptions, loops, allocation, recursion, oversized state | Held |
| The fixed interface | `cluster.json`, routes, headers, error codes, `kv` edge cases, deduplication, commands, `dev` resuming, `demo` | Held |
| MQTT: both versions, order, message IDs, wildcards | mosquitto's clients, with no faults | Held |
| A backup restores state, deduplication, types and timers into another size | 7 nodes into 3, with no faults | Held |
| Files as users save them | 62 variants of a TOML config, a key file and a TypeScript cell | 51 accepted; 11 invalid ones refused with a line or cause |

## Method

24 clients append unique values and read them back through random nodes, with Zipf traffic on 14
cells and one new cell per second, at 70 to 170 messages/s. They use concurrent duplicates, late
retries, 3 ms deadlines and messages without an ID. Two TypeScript cells also send, emit and set
timers. Unique values make the final list the only possible order, so the checker needs no search.

Each run injects these faults in random order:

- Kill a power domain, two nodes, all but two, or all nodes. Terminate or pause two nodes.
- Wipe two nodes, or flip bits in, truncate or delete their files.
- Restore an old directory, in place or as a copy.
- In the last six runs: pause two nodes for 30 s, and kill all nodes four times during a repair.
  These runs also write and read back 60 KB values, to fill the logs.

To show that the checker can fail, each run injects 15 kinds of error into its own history, one at a
time. It detected all 15 in every run.

| 8 runs, on 5 and 10 nodes | Count |
| --- | --- |
| Faults | 100 |
| Messages; attempts | 82,083; 119,644 |
| Acknowledged appends; reads; stored replies | 51,702; 20,051; 15,689 |
| 60 KB writes | 2,417 |
| Sends; events; timer firings | 9,350; 9,350; 1,863 |
| Violations in these histories | 0 |
| Failovers | 46: median 0.56 s, the two longest 1.18 s and 4.98 s |

About 470 interface assertions and 40 on scripted disk and timer failures come on top.

## Findings

The random histories found no wrong answer. Findings 1 to 4, 6 and 8 came from reading the protocol,
the runtime and the client, and were then reproduced from outside.

| # | Severity | Finding | State at 9bc1af9 |
| --- | --- | --- | --- |
| 1 | High | A committed send was dropped if its destination's outbox was full. A 4 s outage of the third cell in a chain lost 30 of 200; a burst with no fault lost up to 58 of 100. | Fixed and rechecked |
| 2 | High | Node-assigned message IDs repeated if a disk was rolled back and the site stopped before any peer had stored the lost boot. A new write got an old write's 200 and was dropped. | The first reproduction passes; see below |
| 3 | Medium | In a failover, up to 62 of 350 concurrent first attempts got `sequence_expired` although they had taken effect. | Fixed and rechecked |
| 4 | Medium | In a failover, first attempts get `Cell-Duplicate` (32 of 60) or `already_applied` (28), because the ingress retransmits. | Documented |
| 5 | Medium | One failover took 4.98 s, with `overloaded` at low traffic. One of five nodes was killed just after two wiped ones were repaired. | Cause unknown; the same seed later took 0.67 s |
| 6 | Low | A late retry of a message that ended in `handler_error` was told that it "took effect". | Reworded and documented |
| 7 | Low | A subscriber of a cell that does not exist yet gets its first event up to 0.5 s late. A first 500 ms dose arrived as on and off 60 ms apart. | Open |
| 8 | Low | With no fault and no message ID, 2 of 80 calls with a 180 KB reply got `already_applied` instead of the reply. | Open |

The first fix of finding 2 gives each boot a random sequence offset. After `sequence_expired`,
however, the ingress continues just above that cell's highest sequence, which the lost boot may have
used for another cell. With two cells, 14 adds were acknowledged and 12 applied; three of three runs
lost a write. This reproduction also restores the peers' stored observations, to model a power loss
within their write delay of 10 ms per member.

## Not checked

Partitions, packet loss, the loss of unsynced writes (SIGKILL keeps the page cache), disk errors,
overload, more than 10 nodes, `too_many_senders`, `Retry-After`, TLS, token revocation, key rotation,
MQTT routes and fencing, `drain`, `reboot`, `recover` and the dashboard's content. The Rust client's
retry logic was only read, and the binary protocol had no check of its own.

## The repeat

Findings 2 and 8 were fixed in c7b880f: after `sequence_expired` the ingress jumps a random distance,
and a cell stores its newest reply whatever its size. The unchanged check then ran against b6c748a,
with random faults on 5 and 10 nodes: 26 faults, 30,626 messages and 605 assertions, with no
violation. Finding 7 is still open. The only later change of the product is a smaller default cache.
