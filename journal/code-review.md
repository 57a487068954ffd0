# Review of the whole code base

The crates were written in parallel, so the expected defects were duplicated logic and gaps between
crates. Scripts checked every file for repeated lines, equal function names, unused public items and
dependencies, dependency direction and vocabulary, and every page for dead links, flags and commits.
Most of `server` was read, with parts of `control`, `mqtt`, `simulator` and `launcher`. The consensus,
storage and transport algorithms were not reviewed for correctness.

## Two unbounded resources

Measured on three local nodes, with dev-profile builds from before and after the fixes, alternately
and twice each. The 8-core VM had a load average near 50, which inflates the times.

| Load on one node | Figure | Before | After |
| --- | --- | --- | --- |
| 300 plain HTTP connections request a 250 kB value three times, and read nothing | Anonymous resident memory; 8 to 9 MiB at the start | 83.1, 82.9 MiB | 19.2, 19.6 MiB |
| 400 open connections send a TLS ClientHello at once | Slowest `/healthz` on another connection | 7,375, 4,365 ms | 28, 12 ms |

### Slow readers

A reply could stay in four buffers, each limited only per connection.

| Buffer | Former limit | Fix |
| --- | --- | --- |
| The response body or a chunk of events | 512 KiB for a call, more for an export | Above 16 KiB, it is charged to a budget of 8 MiB until its last slice is dropped. |
| hyper's copy of it, made because the socket wrapper lacked vectored writes | The same | Vectored writes |
| The unsent records of rustls | 64 KiB | 8 KiB |
| The MQTT delivery queue | 512 KiB | Beyond 16 KiB, it is charged to the same budget. |

A reply that does not fit becomes 503, not 429, because its handler has already run. Three
alternatives were rejected by reasoning, not built:

- Sharing the budget of request bodies lets slow readers block every small call.
- Reserving the maximum reply size before each call allows only 16 concurrent calls.
- Closing the oldest reader lets concurrent exports evict each other, so that none finishes.

### TLS handshakes

A fixed rate of handshakes suits either a board or a server, and a client could start many within
that rate and then complete them at once. So each step of a handshake is timed, and all steps
together get a quarter of the event loop. The cost is that a wave of reconnections takes four times
as long on an otherwise idle node; 400 concurrent HTTPS clients all got their answer within 6.9 s.
A separate thread was not built; it would not help on one core.

## Two relaxed checks

Commit d667590 relaxed two checks of the simulator.

**Convergence accepted any host while the preferred member was starting.** The original check was
wrong: it allowed 90 s, and a member in a crash loop is meant to wait up to 320 s. But the replacement
was weaker. The scenarios and a quarter of the seeds could end before the return of a cell, and a member
that never left `Starting` would have passed every final check. Each run now continues, for at most
400 s, until every cell is on its preferred host.

**The scenario with many senders required 2,000 of them instead of 3,000.** That is still "thousands",
and the history checks were unchanged. But the limit of 512 KiB stayed, so it allowed 50% more bytes
for each sender. The threshold is 3,000 again, and the load after the failover lasts 15 s instead
of 5 s.

The same commit changed the schedule of `read_after_a_seal_would_be_stale`. Its assertion is unchanged,
and still requires the mutation to cause the stale read.

## Four corrected tests

Each correction was compared with the required outcome of its fault, by a reviewer who wrote neither
the test nor the change. The review read the tests, their harness and the code; it did not run them.

| Commit | Test | Verdict |
| --- | --- | --- |
| b90e759 | Fault 16, failed disk | As strict as required. The old test expected the host to have no cells as soon as each had answered one write, which is not promised. It now checks at 5 s, counted from before the injection. The checker still limits each answer to 5 s, and the assertion that the node does not vote is unchanged. |
| b90e759 | Fault 15, duplicate name | As strict as required. The node must still fail to start, with one line that has the name. The line must now state the cause, `already in use`, instead of the flag `--name`. The message also gives the other node's address and two remedies. |
| 4b4981c | Fault 22, failing handlers | As strict as required. The exact error code, the counter after each failure and the key count are still asserted. Only a transient outcome is retried, with the same message ID, so a success or a wrong final code fails. The time limit for the error rose from one client timeout to 90 s; none is promised. |
| 34b8a4a | MQTT delivery budget (a unit test) | Stricter. Each publish is just over half of `UNRESERVED_BYTES`, so the first reserves nothing and the old expectation was impossible. The test now asserts both that the first releases nothing and that the second releases its share. |

Two gaps remain. Fault 16 checks for votes only after 5 s, so it would detect a vote in the first
seconds only through a lost write. Fault 22 requires correct answers from other cells, but does not
limit their latency while a handler loops.

## Other findings

| Finding | Action |
| --- | --- |
| `client` and `mqtt` each listed the transient error codes | `ErrorCode::is_transient`. The checker keeps its own list, to stay independent. |
| `engine` wrapped each lock to ignore poisoning | `parking_lot` |
| `control` exported its calls between nodes, which no other crate uses | Private |
| Four commands and three routes were missing from the manuals' tables | Added |
| Eight test files had no module comment; three names broke the vocabulary rule | Fixed |
| `control` has three fan-outs to members | Kept. They differ in priority, concurrency, timeout and error handling, and already share `call_service`. |
| The limits on tokens, inline fuel, hedges, backups and handshakes are all leaky buckets | Kept. Each has about three lines of arithmetic, with its own unit and clock. |

No dependency was unused or pointed up the [code map](../docs/architecture.md#code-map).

## A hang of `mosquitto_pub`

`test_applies_pipelined_publishes_once_and_in_order` timed out once at QoS 0, because
`mosquitto_pub -l` did not exit. The same command also hung in 2 of 1,780 runs against a mock broker
that only reads. In that mode two threads decide when to disconnect after EOF, through unsynchronized
variables. That is the probable cause; the exact interleaving was not established.

The test now keeps stdin open, counts the acknowledgements in the client's log, and kills the client.
Every wait has a deadline. Two new tests cover what the exit used to: `mosquitto_pub --repeat`, which
has one thread, must exit cleanly with all publishes applied, and a paho client disconnects directly
after 150 ordered publishes at QoS 0.

## What remains

- Slow readers with a valid token can fill the 8 MiB, and so deny large replies on that node. On the
  binary protocol they use the budget of request bodies, and so can deny small calls too.
- The uncharged buffers of 512 stalled TLS connections can add up to about 20 MiB, by calculation.
  The event pages that an MQTT connection's feeds have fetched but not queued are not charged either.
- `hot_cell_recovers_from_a_three_way_partition` used five ballots, one above its limit, near commit
  9bc1af9, and passes at f318523. The cause of the extra ballot was not established.
- Only tests read `Transport::get_peer_watermark` and the field behind it. Nothing calls or tests
  the SDK's `Timer::with_method`.
- `site` and `launcher` each run `init` and wait for readiness, `site` repeats six fields of the load
  generator's workload, `testbed` and three test suites each have a `wait_until`, and two benchmarks
  each compute percentiles.
