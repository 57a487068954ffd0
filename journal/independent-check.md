# The independent check

This is a model-written check by two authors who did not write the code: one for 0.1.0, and one who
reviewed and extended it for 0.2.0. Its Python clients and checkers share no code with the project and
are not in the repository. They use `cellswarm dev`, HTTP, the binary protocol, MQTT, the command line,
signals, packet filters and the data directories, on an 8-core VM shared with other builds.

**The last run used a release build of 6aaf0d3, and all 899 checks passed.** The same checks, unchanged, were then run on
039a51e by the author of that commit, and passed too.

## Promises

| Promise | Check | Findings |
| --- | --- | --- |
| Durable | Each acknowledged write is in the final value, also after restarts of three different majorities. No write is answered within 2 s while a majority's syncs take 2 s. | 2 |
| Linearizable per cell | Reads, writes and `Cell-Version` form one order that follows real time | |
| Once | No write is applied twice. A retry gets the same reply, marked as a duplicate, or a sequence error. | 4, 8 |
| No divergence | Nothing is answered without a majority, or through a partitioned minority. An isolated or wiped node answers 503 by the deadline, never 401 or 404. | |
| Failover within 5 s | Time until 13 or 26 cells all accept a write | 5, 9 |
| An error states the effect truly | A message whose attempts were all refused is absent | 3, 6 |
| An empty, old or corrupt disk does not vote; a copied one stops the node | Commit on A, B and C only, stop them, damage C, read through C, D and E, then start A | |
| Sends take effect once and in order | The destination's list is 1 to N | 1 |
| Timers fire once, also with no request after a failure | Firings are counted, and observed in another cell | |
| Events are ordered and resume on any node | A reconnecting subscriber gets 1 to N | 7 |
| Every node serves an acknowledged deployment; one migration per upgrade | Two upgrades and a rollback | |
| A failing handler changes nothing | Exceptions, loops, allocation, recursion, oversized state | |
| The fixed interface | `cluster.json`, routes, headers, error codes, `kv` edge cases, deduplication, commands, `dev` resuming | |
| MQTT publishes are durable and in order | Pipelined publishes through the faults; both versions, message IDs and wildcards without faults | |
| A backup restores state, deduplication, types and timers | 7 nodes into 3; 0.1.0 into 0.2.0, and back | |
| The data of 0.1.0 opens unchanged, and 0.1.0 then refuses it | SIGKILL under load, then all nodes or a few at a time start 0.2.0. Values, stored replies and replica IDs remain; the refusal changes no file. | |
| One token cannot exhaust another's memory | Stalled uploads, partial frames and slow readers; the request budget returns afterwards | |
| A node stays within 64 MiB, and serves its other cells | Floods of reads of 200 KB values | 10, 11 |

## Method

Three workloads each make the order of writes visible, so no checker needs a search.

- **Lists.** 24 HTTP clients append unique values and read them back, with Zipf traffic on 14 cells and
  one new cell per second. Two TypeScript cells also send, emit and set timers.
- **Counters.** Message `i` of a key adds 4 to the power `i`, so each value shows which messages were
  applied, and how often. Nine senders keep up to 1,200 messages each in flight, on one hot cell and 400
  others, at about 2,000 messages/s in total. This covers batched votes, the sender cache and backlogs.
- **Documents.** 16 clients splice, move and delete in values of up to 200 KB and in 500 keys with shared
  prefixes. A model replays the edits and compares every read of the whole state. A 1 MiB cache and the
  restarts make nodes rebuild values from stored deltas. A packet counter showed that relays were used.

Clients retry through other nodes. Lists and counters also use concurrent duplicates, late retries,
deadlines of a few milliseconds and messages without an ID. Each run injects its faults in random order:

- With lists, on 5 and 10 nodes: kill a power domain, two nodes, all but two, or all, also during a repair;
  terminate or pause two; wipe, corrupt or truncate two directories; restore an old one.
- With the others, on 5 and 7 nodes: kill, pause or wipe hosts; kill or pause relays; promote stale followers;
  partition the host; cut relay links, or random links one way; lose 15% of packets; limit links to
  10 Mbit/s; delay syncs.

The checkers can fail. Each run injects 15 or 18 kinds of error into its own history, and all were
detected in every run. A control run breaks promises on real nodes: it rolls every disk back, and
claims a partition and slow syncs that a majority does not have. The checkers reported all three.

| At 6aaf0d3, with the part of the upgrade runs that 0.1.0 served | Count |
| --- | --- |
| Faults | 84 |
| Messages; acknowledged writes; reads | 794,964; 534,232; 242,947 |
| Stored replies; MQTT publishes | 91,415; 40,591 |
| Edits; states compared with the model | 20,830; 6,937 |
| Sends; timer firings | 6,934; 1,384 |
| Violations in these histories | 0 |
| Failovers | 41: median 0.32 s, longest 0.65 s |
| Longest wait for writes after a fault ended | 1.78 s |

The same runs passed at 470d4ec, and found only finding 11 at 9de251b. The check of 0.1.0 had 126 faults
and 112,709 messages, and ended at b6c748a. It also ran `demo`, and 62 variants of files as users save
them: 51 were accepted, and 11 invalid ones were refused with a line or cause. Those two were not repeated.

## Findings

No random history had a wrong answer. Findings 1 to 4, 6, 8 and 11 came from reading the code, and were
then reproduced from outside. Findings 1 to 8 are from the check of 0.1.0, which also had 9 and 10.

| # | Severity | Finding | State |
| --- | --- | --- | --- |
| 1 | High | A committed send was dropped if its destination's outbox was full. A 4 s outage of the third cell in a chain lost 30 of 200; a burst with no fault lost up to 58 of 100. | Fixed |
| 2 | High | Node-assigned message IDs repeated if a disk was rolled back and the site stopped before any peer had stored the lost boot. A new write got an old write's 200 and was dropped. | Fixed in c7b880f |
| 3 | Medium | In a failover, up to 62 of 350 concurrent first attempts got `sequence_expired` although they had taken effect. | Fixed |
| 4 | Medium | In a failover, first attempts get `Cell-Duplicate` (32 of 60) or `already_applied` (28), because the ingress retransmits. | Documented |
| 5 | Medium | One failover took 4.98 s, with `overloaded` at low traffic. One of five nodes was killed just after two wiped ones were repaired. | Probably finding 9 |
| 6 | Low | A late retry of a message that ended in `handler_error` was told that it "took effect". | Reworded and documented |
| 7 | Low | A subscriber of a cell that does not exist yet gets its first event up to 0.5 s late. A first 500 ms dose arrived as on and off 60 ms apart. | Open |
| 8 | Low | With no fault and no message ID, 2 of 80 calls with a 180 KB reply got `already_applied` instead of the reply. | Fixed in c7b880f |
| 9 | High | Failovers took up to 9.3 s shortly after two nodes were wiped and repaired; 4 of 27 exceeded 5 s. | Fixed in 5de29b4: none of 36 exceeded 0.65 s |
| 10 | High | 2,000 pipelined reads of one 200 KB value took its host to 94 MiB, with no fault. Withheld replies were limited only by count. | Fixed in 298ff2c: 26 MiB, and 44 MiB with 42 such cells |
| 11 | Medium | That fix starved other cells. Beside 42 flooded cells a small call took 4.9 s, and after a first correction a 2 KB read took 6.5 s. | Fixed in 470d4ec: 0.05 s |

**Finding 2** needed two fixes. The first gave each boot a random sequence offset, but after
`sequence_expired` the ingress continued just above that cell's highest sequence, which the lost boot may
have used for another cell. Of 14 acknowledged adds, 12 were applied. The ingress now jumps a random distance.

**Finding 9** appeared when a 4.84 s failover followed a wipe, as in finding 5. Repeating that pair of
faults reproduced it under load, but not on an idle cluster. The first guess, a stuck state transfer, was
wrong: metrics showed that every cell had a host. The wiped nodes lacked the types' code. Each fetch had
chosen its peers before it waited for a shared lock, and then spent 1.5 s on each dead one.

**Finding 11** arose because a cell with large replies refilled the node's budget in the poll that released
it. The final formula was proposed by the author of this check. Cells whose replies all exceed 128 KiB
still compete in no fair order.

One failure was the check's own: it sent an edit above the 512 KiB limit, which was correctly refused.
An edit now has at most two 200 KB values.

## Not checked

The loss of unsynced writes (SIGKILL keeps the page cache), disk errors, duplicated packets, rates near
capacity, more than 10 nodes, `too_many_senders`, `Retry-After`, TLS, token revocation, key rotation, MQTT
routes and fencing, `drain`, `reboot`, `recover`, the client libraries and the dashboard's content.
