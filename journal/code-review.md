# Review of the whole code base

The crates were written in parallel, so the expected defects were duplicated logic and gaps between
crates. Scripts checked every file for repeated lines, equal function names, unused public items and
dependencies, dependency direction and vocabulary, and every page for dead links, flags and commits.
Most of `server` was read, with parts of `control`, `mqtt`, `simulator` and `launcher`. The consensus,
storage and transport algorithms were not reviewed for correctness.
A [second review](#second-review-reading-every-crate) read every crate.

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

Two gaps were closed later. One test now checks for votes in the first seconds after a disk fails
(fault 16), and one requires writes to continue on a host whose handler loops (fault 22).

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

## Second review: reading every crate

It read the source of every crate at 980723a, the dashboard, and most changes to the consensus,
storage and transport crates up to f78fced. It did not read the example cells, the Python and
TypeScript clients, or most tests. It found no safety defect in consensus or storage. Reading is weak
evidence there: it also missed that a host limited its withheld answers by count but not by bytes.

| Finding | Action |
| --- | --- |
| One token's slow readers could fill the response budget. On the binary protocol they filled the request budget, and so denied small calls too. | A token without `admin` gets half of each budget, and all output is charged to the response budget. |
| HTTP bodies, HTTP responses, the binary protocol and MQTT each had a byte semaphore | One `MemoryBudget` |
| An MQTT event above the client's Maximum Packet Size kept its packet ID, so deliveries stopped once all IDs were taken | Fixed. The test fails with the previous binary. |
| `site` and `launcher` each ran `keygen` and `init`; `control` copied `tolerate_corruption` | Shared |
| Only tests used the transport's peer watermark and the engine's deterministic mode | Removed |
| Nothing called `Timer::with_method` | Tested, because it is public API |
| Four copies of `wait_until` outside `testbed` | One removed. Of the others, one blocks, one runs in simulated time, and one is in a crate below `testbed`. |
| `site` repeats six fields of the load generator's workload | Kept. serde cannot combine `flatten` with `deny_unknown_fields`, which catches misspelled scenario keys. |
| Three benchmarks each compute percentiles | Kept. Each is one call of `statistics.quantiles`. |
| The three-way partition scenario once used five ballots | Not reproduced. Seeds 0 to 39 used one, two and three ballots in 8, 24 and 8 runs; the limit is four. |

## The site testbed's verdicts

They were compared with the required outcomes of a ballot fight (fault 13) and of overload (fault 21).

| Check | Verdict |
| --- | --- |
| Answers to retries count as throughput (40b5eca) | Sound. A message counts once, when it is answered, and stays late or failed in the latency checks. That commit added the rate condition and kept the latency condition. But a draining backlog satisfies the rate early, so the recovery time to quote is that of the latency. |
| Full rate after a heal | Too weak: one good second passed, even if a relapse followed. The latency must now stay recovered until the load check resumes. |
| Overload | Missing: a collapse to zero goodput passed if the swarm recovered afterwards. The worst second must now have half the goodput of the best, and 95% of the errors must be `overloaded`. The ratio of offered load to goodput is printed, not enforced. |
| Few ballots | Not checked here, because nodes count ballots only over all cells. The process test of fault 13 and the simulator check it. |

New unit tests make a relapse, a low rate, a collapse, a slow site restart and a slow repair fail.

## The clients

A later reading of the Python and TypeScript clients and of the `kv` and `blob` cells found one defect. A Python process that
forked after a call shared its sender and sequence with the child, so the cell took the second of two equal messages for a retry.
Idle senders and connections now belong to one process ID.

## What remains

- Two tokens together, or one `admin` token, can still fill a budget.
- The uncharged buffers of 512 stalled TLS connections can add up to about 20 MiB, by calculation.
  The event pages that an MQTT connection's feeds have fetched but not queued are not charged either.
- The API's member status is a string, which `doctor` and the maintenance commands compare with literals.

## Third review: tests that changed for 0.3.0

A model that wrote none of the changes read each hunk that alters or removes a line of a test, the
simulator or a testbed of 0.2.0 (efe3526), and the unit tests inside source files, up to 5ed5c5e.
It did not run them. The checker and the scenario files of 0.2.0 are unchanged, and so are the limits, timing and workloads
of `fault_01` to `fault_22`. Most hunks only follow a changed signature. These are the others.

### Less strict, because a required behaviour changed

| Test | Change | Required by |
| --- | --- | --- |
| `large_replies_stay_bounded_and_recent_senders_keep_theirs` | The limit is 700 KiB, and the former 340 KiB only after 60 s. | A retry within 10 s gets its reply. |
| `sensor_that_restarts_its_sequence_gets_an_explicit_answer` | It expects the stored reply at once, and `already_applied` after 20 s. | The same |
| `test_fences_the_connection_on_a_paused_node` | The replaced connection may still receive commands, in order, and may end after `ON` although `OFF` has committed. Before, it received none. | A delivery must not depend on a write to another cell. A device has already left that connection. |
| `test_repeats_the_command_at_the_committed_cursor` | Renamed; it no longer emits after the takeover. | The same |
| `test_disconnects_without_acknowledgement_when_no_majority_answers` | A second unacknowledged publish may take effect, still in order. | Several publishes to one cell are in flight. |
| `test_refuses_a_version_3_publish_by_disconnecting`, and the oversized PUBLISH among the invalid packets | Replaced by tests that require an acknowledgement and a listed drop. | No permanent failure may cause a resend loop. |
| `test_refuses_filters_that_name_no_cell_or_exceed_the_limit` | The first half is gone. | Filters may span cells. |
| `test_skips_to_the_current_value_after_a_gap` | The gap arises while the client is absent. | A connected subscriber gets a whole burst. |
| `change_of_a_counter_costs_five_bytes…` | 10 bytes | Each delta has a checksum. |

### As strict

| Test | Change |
| --- | --- |
| Restore tests | Earlier deployments keep their method, since removing one now needs `--force`. The timer test waits 8.5 s instead of until the timer is due, since a restored delay counts from the import. |
| Script tests | Payloads and replies satisfy the new checks; an error must also have its stack. |
| `infinite_loops_do_not_delay_another_type` | Runs carry 64 KiB to fill the queue. It no longer shows a bound for runs without a payload. |
| `subscription_follows_a_failover` | Removed with long polls; `scripted/subscriptions.rs` has two stricter failover schedules. |
| The climate zone's test | Its timer continues, to renew the fan's expiring "on". |
| Simulator: convergence | It accepts an idle cell that stores errors, and must converge a second time 3 s later. Subscribers must now receive the last event. |
| Simulator: `accept_ignores_base` | The value checksum reports it before decoding does. |
| Simulator: seeds | The ranges of the earlier parameters are unchanged. New draws give each seed another schedule. Replies to sends are padded to 4 KiB at most, because a callback takes 8 KiB. |

### Removed without a direct successor

| Test | What covers it now |
| --- | --- |
| Unit tests of the client's throttle, the backlog pacer, admission and overload control | Their code is gone. `scripted/flow_control.rs`, `fault_21` and `fault_28` test the scheduler. |
| `long_queues_share_the_budget_and_short_ones_need_none` | The budget has unit tests. No test was found for its use by MQTT deliveries. |
| `selects_a_field_and_replaces_values` | Tests on real processes, except for `--map` on a route that calls a method. That worked when tried by command. |

## Fourth review: tests that changed for 0.4.0

Most changes were read before their merge by a model that had not written them. Some changes to the testbed, the comparison and the manual were not. That review read source hunks and
changes to existing tests, and only skimmed documentation and new tests.

### A required behaviour changed

| Test | Change |
| --- | --- |
| Four tests of withheld values in `scripted/current_values.rs`, one in `http_api/relays.rs` and one in `tests/mqtt` | They now require that a timer has no effect on a value, that the fallback follows the expiry, and that each resumption gets the value. |
| `test_delivers_events_in_order`, `test_never_reuses_the_packet_id_of_an_unreleased_exchange` | Values have QoS 1 at most. The assertions about QoS 2 moved to one-shot commands. |
| `commands/many_cells.rs`, and the dashboard's double click and lost reply | They use `--resume` and Retry, with the same counts. |
| `calendar/tests/schedules.rs`; tests that move the time far | Hourly expressions fire in the repeated hour. The step back that repeats nothing is 3 hours. Larger steps pass `force`. |
| `scripted/subscriptions.rs` | The test of keep-alives went with them. A dead host is found by a gossip verdict. |
| Tests of the examples | An "on" has a later expiry and a fallback. |

### Stricter

| Test | Change |
| --- | --- |
| `fault_28` | The rate follows from the measured capacity, and each second has a minimum goodput. |
| `simulation/overload.rs` | Each second's goodput counts, instead of a mean from 5 s on. |

### Limits, timing or workloads that changed otherwise

| Test | Change |
| --- | --- |
| `fault_28`, overload | It counts as overloaded at a third of late messages instead of two thirds, which is the whole excess at three times the capacity. The binary flood goes through any node, not to the host. |
| `fault_28`, goodput | Its new floor of 50% of the survivors' capacity failed in about half of the runs. The reviewer rejected 20%, and approved 50% of their goodput before the fault, which is usually a lower number. No other cluster runs beside it. |
| The load generator | Its retries back off from 0.1 to 1.6 s, instead of staying at 0.1 s. That lightens the load after a fault, in `fault_28` and on the site testbed. |
| The site's failover check | It skipped flooded cells, and cells that lose a regained majority again within the limit. [It times both now](large-heals.md#the-failover-check). |
| `simulation/overload.rs` | After a heal, seconds counted from 3 s on, because a draft that counted from 2 s failed. They count from 2 s now. |
| `fault_09` | The flipped bit avoids a file's padding, where it had no effect. |
| `ignore_calendar_lease` | A scenario catches this mutation. Random seeds no longer do, because a cell's own lease hides it. |

The changes to `fault_28`'s overload and goodput, and to the load generator, were [undone later](load-shedding.md#results). It still runs with no other cluster beside it.

## Fifth review: changes since e16c1e6

A model that had written none of them read each change to an existing test, harness, site check and load generator.
It compiled nothing, so this says what the tests assert, not that they pass.

| Check that the fourth review found weaker | Now |
| --- | --- |
| The load generator | Restored: it retries every 0.1 s. |
| `simulation/overload.rs` | Restored: seconds count from 2 s after the heal. |
| `fault_28` | Its assertions and routing are restored: two thirds late, 50% of the survivors' capacity, and calls to the host. It still runs without other clusters. The Rust client now refuses most of a flood itself, and those calls count as late, so the nodes need not receive three times their capacity. The same holds for `overload-strip-loss.toml`. |
| The site's failover check, flooded cells | Partly restored. They are timed and must answer within 60 s. They are exempt from the 5 s if their uniform flood completes under 95%, which an overload always does. |
| The same, regained majorities | Restored: every cell counts, less the time of a further outage. |

| Other change | Assessment |
| --- | --- |
| The site's goodput check, repair time, and cells of a lost preferred host | Stricter |
| The setup of a load | A cell is retried beyond 60 s while others succeed. It concerns no measured period. |
| The scripted cluster | It splits bundles, so that filters keep their meaning. Only tests with `keeps_bundles` deliver one whole. |
| `limits_the_retries_to_an_overloaded_swarm` | The upper limit is lower. The lower limit counts retries instead of arrivals, since the client refuses some itself. |
| `pause_grows_with_the_load_on_a_slow_disk` | It expects the new longest pause. |
| All others | As strict |

The review also read storage checkpoints and merges, batches, bundles and delta packing, and the repair of a damaged replica
from below its promise (1733aed). It found no fault that loses data or gives a wrong answer. A bundled request that is no call
decoded correctly only because trailing bytes are ignored; a95eb5c fixed that.
