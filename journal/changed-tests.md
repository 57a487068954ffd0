# Review of the tests that changed after 0.4.0

Models that did not write these changes read every hunk since e16c1e6 that removes or alters a line of a test, checker or scenario, and three older commits; they did not run them.

## Still looser

| Test | Change | Verdict |
| --- | --- | --- |
| `faults/isolation.rs`, both `fault_28` tests with a goodput floor | A second below 50% of the survivors' capacity is printed, and is not fatal. | **Looser.** Any 3 s below 20% are fatal again, so a collapse fails. They miss a goodput between 20 and 50% and a stall of up to 2 s, and do not fail when the [known issue](bugs/k38-goodput-floor.md) is gone. Only the old `ensure!` restores the check of each second. |
| The load generator's creation of cells | It retries a cell beyond 60 s while other cells succeed. | **Looser**, before any fault or measurement: it misses a creation that is refused for over 60 s. Every cell must still be created. Removing the loop in `initialize_ledgers` restores it. |

## Restored

| Test | Change | Verdict |
| --- | --- | --- |
| `simulation/overload.rs`, `repeat_refused_probes` | It also repeats a probe that got `unavailable` before its deadline. | Required by a fixed bug after a heal, and the 5 s limit stays. It was looser in the two strip tests, where no cell loses its majority. **Restored:** it repeats such a probe only after a heal. |
| `scripted/deduplication.rs`, the hot cell's failover (34f39e5) | The limit of 350 KB on all bytes until the first reply became one of 250 KB on the largest message. | It missed repeated fetches, and a transfer in several messages. **Restored**, per replica: until 1 s after the reply, each of the two lagging replicas may receive 250 KB in total, and the others 10 KB together. |
| `tests/regressions/overload_retries.py` (for tests that are new since 0.4.0) | Every `read_json` of two files was repeated after 429. | It missed refusals of a healthy cell during an MQTT flood to an unavailable one. **Restored:** only `list_records` is repeated. |
| `test_resumes_an_added_filter_without_earlier_commands` (new since 0.4.0) | One earlier command was an expected failure. | It tolerated one command of any age. **Restored** with the [fix](bugs/added-filter-gets-one-earlier-command.md): the assertion, timing and workload are the original ones, apart from an index in each payload. |
| `random_faults/checks.py`, `check_losses` | An `event_gap` on a command's own topic excuses one loss. | Required by a fixed bug. It was looser than that needs, because a report from before the command counted too. **Restored:** `max_time` must be after the command's start, and synthetic histories show that an earlier report excuses no loss. |
| `random_faults/relays.py`, `record_delivery` | It ignores empty payloads. | Required by a fixed bug for bridges. It was looser for direct clients, which must get none. **Restored:** only the bridge's `handle_message` ignores them. |
| `test_delivers_events_while_publishes_wait_for_another_cell` (new since 0.4.0) | PUBACKs may come in any order, and are collected in a set. | No promise orders PUBACKs, and the order of effects is still checked. It was looser in that it missed a repeated PUBACK. **Restored:** each ID must be new. |
| `test_node_that_missed_a_deployment_does_not_run_the_previous_code` (new since 0.4.0) | It reads absent cells instead of writing hosted ones, and lost its case with a pause. | It was looser in coverage: a pause, with an acknowledgement that waited through it, was not tested. **Restored:** the pause is a parameter again. Both cases read absent cells. |
| `test_discards_a_will_whose_client_has_moved_during_an_outage_of_its_record` (new since 0.4.0) | The clients disconnect before they reconnect, and a will that runs within 2 s of that is accepted. | Another scenario, in which such a will is legal. It catches a will that runs after the 5 s wait, but was looser for one that runs at once. **Restored:** `test_discards_a_will_whose_client_has_moved_before_closing_its_connection` has the earlier order and assertion. |

## As strict or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `fault_32_nodes_return_one_by_one_and_a_strip_fails` | While the nodes return, a probe that got `unavailable` is repeated every 0.5 s. | The test was wrong: its only probe started with the cell's third replica, when a full backlog may refuse it, and it then timed the random load. As strict: the 5 s limit, its start, the load and the seed are unchanged, and the strip's probes are not repeated. |
| `faults/isolation.rs`, `fault_28` (fe338ba) | The client routes directly, two thirds of the flood must be late instead of one third, and the floor always refers to the measured capacity. | Stricter, until the change in the first table. |
| `simulation/overload.rs`, `heal_partition_during_overload` | Goodput counts from 2 s after the heal, instead of 3 s. | Stricter. |
| The site testbed's recovery and repair verdicts | They also time flooded cells, cells that lose their majority again, and the return to five voters. A uniformly flooded cell may be late, and a second outage is subtracted. | Stricter: those cells were left out before, and the limits of the others are unchanged. |
| Both `*overload-strip-loss.toml` scenarios | They offer three times the measured capacity, instead of a multiple of 32,000 messages/s. | Another workload; stricter in that a goodput verdict is added. |
| `limits_the_retries_to_an_overloaded_swarm` | It requires 1,000 to 1,200 retries and at most 3,200 calls, instead of 3,000 to 3,400 calls. | Stricter upper limit. The lower limit now uses the client's own count, because the client refuses some calls itself. |
| `pause_grows_with_the_load_on_a_slow_disk` | A busy node pauses for 15 ms instead of 10. | Follows an intended change; as strict. |
| `scripted/cluster.rs` | The network splits the new bundles into their messages by default. | As strict: filters still decide on each message. Only tests that set `keeps_bundles` deliver a whole bundle. |
| `scripted/hot_cell.rs`, `scripted/run_forecast.rs`, `types/tests/table.rs` | The old cases stay, beside bundles, a gap within one batch, longer keys and decoded tables. | Stricter. |
| `joins_by_host_name_and_adopts_genesis_clock_and_catalog_version` | It installs the catalog version that it announces, because handlers now wait for it. | Required by a fixed bug; its assertions are unchanged. |
| `test_serves_current_values_while_session_records_have_no_majority` | Every dose must arrive once and before the later value, instead of late. All clients reconnect. | Required by fixed bugs; stricter. |
| `test_cancels_an_unanswered_command_that_a_value_of_its_cell_waits_for` | It uses a clean session. A new test requires that a persistent one gets the command again. | Required by a fixed bug; as strict. |
| `publish_of_a_quiet_connection_passes_the_backlog_of_a_hot_cell` (new since 0.4.0) | Its limit is 1.2 s instead of 5 s, and the backlog enters only through other nodes. | The test was wrong: it passed without its fix. Stricter limit; a backlog at the same node is left to `connections_to_a_saturated_cell_take_turns`. |
| `scrub_detects_all_damage_that_recovery_would` | The scrub must also fail if an open repairs a log page. | Required by a fixed bug; as strict. |
| `charges_the_unread_events_of_streams_to_their_token` | The readers use segments of 536 bytes, so their sockets fill sooner. | As strict: its events, assertions and timeouts are unchanged. |
| Expected failures of fixed bugs, in `scripted/backup.rs`, `scripted/sends.rs`, `scripted/subscriptions.rs`, `membership/identity.rs`, `storage/corruption.rs` and the Python suites | They must now pass, most with further cases or assertions. Where part of a bug remains, a new expected failure shows that part. | Required by fixed bugs; stricter. |
| `test_reboot_distinguishes_two_builds_of_one_release` | It runs `reboot --expect-sha256`, and replaces an expected failure that compared `software_version`. | As strict for the new option. `--expect-version` still skips another build of the release, which the test asserts. |
| `evicts_a_lost_majority_after_six_grace_periods` (new since 0.4.0) | It became `known_issue_lost_majority_is_never_evicted`. | Required: its fix caused a worse bug, and was undone. |
| `faults/isolation.rs`, two `fault_29_calls_to_*` tests | They require early refusals that end as `unavailable`, instead of an `overloaded`. | Required by a fixed bug; as strict. |
| `scripted/sends.rs`, `unavailable_destination_delays_no_timer_and_no_other_destination` | All 3,200 sends must arrive, instead of 3,072 with 128 failures. | Required by a fixed bug; stricter. |
| `scripted/subscriptions.rs`, `check_resumption_after_failures` | After 3 failures, the checkpoint has 15 s more to advance. | Required by a fixed bug. A new case with 2 failures keeps the old timing, and the delivery's limit is unchanged, so as strict. |
| `random_faults/checks.py`, `check_command_order` | New check of the order across topics. One synthetic history was reordered so that it breaks only its own check. | Stricter. |
| `scripted/subscriptions.rs`, two helper functions and `scenarios_catch_mutations` | The old cases stay, with further selectors and one more mutation case. | Stricter. |
| `tests/mqtt/test_upgrade.py`, `scripts/test`, `scripts/test-clients` | CI builds 0.4.0 and runs the upgrade test, which it used to skip. `tests/regressions` has its own script. | Stricter. |
| `forgets_the_oldest_removed_routes` (new since 0.4.0) | It uses 300 topics of 250 bytes, because those of 900 bytes were invalid. | The test was wrong; it checks the same byte limit. |
| `dashboard.test.js`, sign-in | It also checks a token with curly quotes. | Stricter. |
| `http_api/doses.rs`, `fault_24_stop_runs_although_the_outbox_is_full` | It reads the first of the same three commands before the dose. | As strict; it removes a race in the test. |
| Python `test_pattern_subscription_repeats_nothing_after_a_reconnection` | It closes the stream, because `close` now ends the subscription. | Required by a fixed bug; as strict. |
| `scripted/environment.rs`, `scripted/cluster.rs`, `membership/neighbors.rs`, `http_api/recovery.rs`, the simulator's `disk.rs`, `tests/mqtt/conftest.py`, `tests/mqtt/support.py` | New switches that are off by default, `get` reported as read-only, two extracted functions, the runtime's own way to write a file, and two races in the harness. | As strict. |
| The simulator's relay (b4ac145) | It checks an expiry only for the token whose age it knows. | The old check was wrong: it applied an older event's age to a newer event. As strict wherever the age is known; the first read of an event whose reply was lost is not checked. |
| The site testbed's `repair.pending_seconds` (fd15a7f) | The figure was removed. | No check used it. The `repair` verdict is stricter today: it also limits the time until every cell has five live voters. |
| The simulator's engine and restart after damage, `http_api/backup.rs`, and several unit tests | They follow changed signatures, the runtime's open mode and the backup's format version. | As strict. |

## Expected failures

Each `known_issue` test tolerates the failure of one assertion, identified by its panic message or by `KnownIssueError`, and fails once that assertion holds. `fault_28` is the exception.
Seven of them also tolerated other wrong outcomes, such as a will that runs twice. They now first assert that the outcome is the correct one or that of their bug.

## Changes after that review

| Test | Change |
| --- | --- |
| `test_runs_publishes_on_routes_that_their_node_has_missed` | It failed 2 of 9 runs under load. If the others declare the node down before the heal, they end its connections. Only with that logged reason may a PUBACK now be missing. Every acknowledged publish must still have run on each route, and none twice or out of order. Its timing is unchanged. A second reader found it **looser**: after such a disconnection it checks no routes. Resending through the same node would restore that. |
| `test_first_resumption_retries_a_stored_refusal` | It floods a cell, and now repeats a request after 429. A second reader found it as strict. |
