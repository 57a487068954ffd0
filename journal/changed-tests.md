# Review of the tests that changed after 0.4.0

A model that did not write these changes read every hunk since fe338ba that removes or alters a line of a test, checker or scenario, and three older commits; it did not run them.

| Test | Change | Verdict |
| --- | --- | --- |
| `faults/isolation.rs`, both `fault_28` tests with a goodput floor | A miss of the floor is printed, and is not fatal. | **Looser.** They now pass with any goodput, even none, and do not fail when the known issue is gone. A fatal floor on the mean goodput would catch a collapse; only the old `ensure!` restores the check of each second. |
| `random_faults/checks.py`, `check_losses` | An `event_gap` on a command's own topic excuses one loss. | Required by a fixed bug. It was looser than that needs, because a report from before the command counted too. **Restored:** `max_time` must be after the command's start, and synthetic histories show that an earlier report excuses no loss. |
| `simulation/overload.rs`, `repeat_refused_probes` | It also repeats a probe that got `unavailable` before its deadline. | Required by a fixed bug after a heal, and the 5 s limit stays. **Looser** in the two strip tests, where no cell loses its majority: a false `unavailable` is now repeated. Repeat it only after the heal. |
| `random_faults/relays.py`, `record_delivery` | It ignores empty payloads. | Required by a fixed bug for bridges. It was looser for direct clients, which must get none. **Restored:** only the bridge's `handle_message` ignores them. |
| `scripted/deduplication.rs`, the hot cell's failover (34f39e5) | The limit of 350 KB on all bytes of a failover became one of 250 KB on its largest message. | **Looser**, also today. It misses repeated fetches, and a large transfer in several messages. Assert the total of `delivered_bytes` again. |
| `test_delivers_events_while_publishes_wait_for_another_cell` (new since 0.4.0) | PUBACKs may come in any order, and are collected in a set. | No promise orders PUBACKs, and the order of effects is still checked. It was looser in that it missed a repeated PUBACK. **Restored:** each ID must be new. |
| `tests/regressions/overload_retries.py` (for tests that are new since 0.4.0) | Every `read_json` of two files is repeated after 429. | **Looser.** It misses refusals of a healthy cell during an MQTT flood to an unavailable one. Repeat only `list_records`. |
| `test_node_that_missed_a_deployment_does_not_run_the_previous_code` (new since 0.4.0) | It reads absent cells instead of writing hosted ones, and lost its case with a pause. | It was looser in coverage: a pause, with an acknowledgement that waited through it, was not tested. **Restored:** the pause is a parameter again. Both cases read absent cells. |
| `test_discards_a_will_whose_client_has_moved_during_an_outage_of_its_record` (new since 0.4.0) | The clients disconnect before they reconnect, and a will that runs within 2 s of that is accepted. | Another scenario, in which such a will is legal. It catches a will that runs after the 5 s wait, but was looser for one that runs at once. **Restored:** `test_discards_a_will_whose_client_has_moved_before_closing_its_connection` has the earlier order and assertion. |
| `faults/isolation.rs`, two `fault_29_calls_to_*` tests | They require early refusals that end as `unavailable`, instead of an `overloaded`. | Required by a fixed bug; as strict. |
| `scripted/sends.rs`, `unavailable_destination_delays_no_timer_and_no_other_destination` | All 3,200 sends must arrive, instead of 3,072 with 128 failures. | Required by a fixed bug; stricter. |
| `scripted/subscriptions.rs`, `check_resumption_after_failures` | After 3 failures, the checkpoint has 15 s more to advance. | Required by a fixed bug. A new case with 2 failures keeps the old timing, and the delivery's limit is unchanged, so as strict. |
| `test_serves_current_values_while_session_records_have_no_majority` | A dose that values have passed must be reported and never arrive, instead of arriving late. | Required by a fixed bug; as strict for the changed promise. |
| `random_faults/checks.py`, `check_command_order` | New check of the order across topics. One synthetic history was reordered so that it breaks only its own check. | Stricter. |
| `scripted/subscriptions.rs`, two helper functions and `scenarios_catch_mutations` | The old cases stay, with further selectors and one more mutation case. | Stricter. |
| `tests/mqtt/test_upgrade.py`, `scripts/test`, `scripts/test-clients` | CI builds 0.4.0 and runs the upgrade test, which it used to skip. `tests/regressions` has its own script. | Stricter. |
| Two tests in `scripted/backup.rs`, and `test_command_stays_cancelled_after_512_names_have_ended` | They were expected to fail, and must now pass. | Required by fixed bugs; stricter. |
| `forgets_the_oldest_removed_routes` (new since 0.4.0) | It uses 300 topics of 250 bytes, because those of 900 bytes were invalid. | The test was wrong; it checks the same byte limit. |
| `dashboard.test.js`, sign-in | It also checks a token with curly quotes. | Stricter. |
| `http_api/doses.rs`, `fault_24_stop_runs_although_the_outbox_is_full` | It reads the first of the same three commands before the dose. | As strict; it removes a race in the test. |
| Python `test_pattern_subscription_repeats_nothing_after_a_reconnection` | It closes the stream, because `close` now ends the subscription. | Required by a fixed bug; as strict. |
| `scripted/environment.rs`, `scripted/cluster.rs`, `membership/neighbors.rs`, `http_api/recovery.rs`, the simulator's `disk.rs`, `tests/mqtt/conftest.py`, `tests/mqtt/support.py` | New switches that are off by default, `get` reported as read-only, two extracted functions, the runtime's own way to write a file, and two races in the harness. | As strict. |
| The simulator's relay (b4ac145) | It checks an expiry only for the token whose age it knows. | The old check was wrong: it applied an older event's age to a newer event. As strict wherever the age is known; the first read of an event whose reply was lost is not checked. |
| The site testbed's `repair.pending_seconds` (fd15a7f) | The figure was removed. | No check used it. The `repair` verdict is stricter today: it also limits the time until every cell has five live voters. |

These changes came after that review, and had no second reader.

| Test | Change |
| --- | --- |
| `joins_by_host_name_and_adopts_genesis_clock_and_catalog_version` | The test announced a catalog version that its nodes cannot fetch, and handlers now wait for that. It installs the version. Its assertions are unchanged. |
| `test_resumes_an_added_filter_without_earlier_commands` | One earlier command is now the expected failure of an [open bug](bugs/added-filter-gets-one-earlier-command.md). Its timing and workload are unchanged, apart from an index in each payload. |
