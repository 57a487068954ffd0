# Review of the tests that changed after 0.4.0

Models that did not write these changes read every hunk since e16c1e6 that removes or alters a line of a test, checker or scenario, and three older commits; they did not run them.

## Still looser

| Test | Change | Verdict |
| --- | --- | --- |
| `faults/isolation.rs`, both `fault_28` tests with a goodput floor | A second below 50% of the survivors' capacity is printed, and is not fatal. | **Looser.** Any 3 s below 20% are fatal again, so a collapse fails. They miss a goodput between 20 and 50% and a stall of up to 2 s, and do not fail when the [known issue](bugs/k38-goodput-floor.md) is gone. Only the old `ensure!` restores the check of each second. |
| `idle_relays_get_their_command_after_their_board_fails` | It restarts a `mosquitto_sub` that has exited after a shutdown, if the command took under 1 s. | **Looser**, for an [open bug](bugs/mosquitto-exits-at-address-return.md). It accepts an exit of any cause in that case. The new expected failure still requires the client to survive an idle handover. Only removing the `if` restores it, with a failure in about 1 of 20 runs; asserting "Protocol error" on stderr narrows it. |
| `test_no_command_follows_a_later_value_of_an_earlier_connection`, `test_a_record_outage_loses_no_value_and_reorders_no_command` | They require every command and no gap, instead of some cancellations with reports. | Stricter assertions, required by a fixed bug. **Looser in coverage:** a value still cancels a command of unknown state, and neither now checks its report, or its floor after the node fails. To restore: add a case that resumes at a minority, with the old assertions. |
| `test_a_value_that_waits_for_a_command_delays_no_other_cell` | QoS 2 instead of 1; the value waits for a PUBREC instead of the record. | Required by the same fix, and now exact for every client. **Looser in coverage:** it misses a wait in `schedule_passing` that delays other cells. The same added case restores it. |
| `test_unrelated_callbacks_do_not_park_a_stop` | The passing case polls 8 sensors from a call, instead of 2 from a timer. | Required by a fixed bug; the poll from a timer is an expected failure. **Looser:** since 1332db0 the passing case has no later timer, so it misses callbacks that are counted after one. To restore: poll first, run a timer that only writes state, and then let the replies arrive. |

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
| `known_issue_retired_files_exceed_the_documented_reserve` | A test that deletes the files itself replaced it. | It passed whatever a node did. **Restored** beside the new test. |
| The two `failed_stop_is_retried` tests, `test_no_pump_stays_on_after_a_late_retry` | `report` writes state instead of emitting. | Required by a [fixed bug](bugs/retried-start-follows-stop.md). **Restored** as `known_issue_failed_stop_is_parked_after_an_unrelated_timer_that_emits`. |
| `failed_start_is_parked_if_it_repeats_an_output_sets_a_timer_or_overwrites_a_key_of_its_stop` | The event of its `stop` came to park every case at once. | **Restored:** the timer and key cases also run without that event. The third rule is gone. |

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
| The load generator's creation of cells | The retry beyond 60 s is removed. | Stricter: the limit is restored. |
| `test_runs_publishes_on_routes_that_their_node_has_missed` | It accepts a disconnection for isolation, resends, and has a second case. | Stricter: all four publishes must be acknowledged and run. Only a resent one may run twice. |
| `known_issue_copy_of_a_message_runs_after_node_full` | Replaced by `test_node_full_leaves_the_outcome_of_a_message_with_an_id_unknown`. | Required by a fixed bug: the copy can still run, but the status is 503. |
| `test_deletes_the_value_of_a_deleted_cell_at_a_bridge`, `test_reports_no_gap_for_a_delivered_value_of_a_deleted_cell`, `test_a_queued_command_survives_a_resumption_in_a_long_outage`, `test_a_near_checkpoint_resumes_at_the_restore` | They were expected failures, and must pass. | Stricter. |
| `test_a_checkpoint_ahead_of_a_restored_swarm_resumes_at_the_restore` | It removes the checkpoint's swarm tag. | As strict: the input has its earlier form. |
| `failed_start_is_parked_by_a_stop_that_shares_nothing_with_it`, `is_parked_after` | It must pass, and has a second case. The function ignores periodic timers. | Stricter. Only the new case has such a timer. |
| `command_floor_applies_to_other_connections_and_survives_its_eviction` | It uses the new request and reply. | As strict. |
| `delivery_log_horizon_covers_unlogged_and_evicted_commands` | It stores 8,192 deliveries instead of 1,024, and expects the horizon 102 instead of 101. | Required by a fixed bug: the limit is higher, and an eviction removes a batch. |
| `scripted/sends.rs`, `resend` | It also counts its runs in the state. | As strict. |
| `floating/tests/election.rs`, `scripted/value_loads.rs`, `http_api/limits.rs`, Python's `serve_mock` | Setup functions are extracted or exported, and the mock accepts PUT. | As strict: seeds and settings are unchanged. |
| `test_first_resumption_retries_a_stored_refusal` | It floods a cell, and repeats a request after 429. | As strict. |

## Expected failures

Each `known_issue` test tolerates the failure of one assertion, identified by its panic message or by `KnownIssueError`, and fails once that assertion holds. `fault_28` is the exception.
Seven of them also tolerated other wrong outcomes, such as a will that runs twice. They now first assert that the outcome is the correct one or that of their bug.

## Not reviewed

The last three restorations above, and the changes with them that remove causes of flakiness, had no second reader.
`test_known_issue_an_ended_session_gets_no_command_across_a_partition` accepts more than its own bug's history.
