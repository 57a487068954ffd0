# One cursor per device, in the cell that emits its commands

## Problem

In 0.5.0 a command's state was in two registers: the session's record and a log in the cell. Floors and a stale copy
reconciled them. Progress was kept per feed, and for a wildcard as a time, so each change of a filter or route restarted
something. The code had grown from 2,051 to 4,556 lines in one release, each batch of fixes caused new bugs, and no
simulator ran it. Nine known issues came from that.

## Options

| Design | Verdict |
| --- | --- |
| A mailbox cell per session, filled by sends | Not built. An OFF needs two majorities, and a source must know every wildcard subscriber. |
| A queue per topic, consumed once | Not built. A monitor on `cmnd/#` would consume doses. |
| A cursor per session in the source cell | Built: [docs/delivery.md](../docs/delivery.md). An exhaustive model of the exchange came first. |

A command takes one write of its cell at QoS 1 and three at QoS 2 (`test_a_command_takes_one_write_at_qos_1_and_three_at_qos_2`
counts the cell's versions), and none of the record. By reading the old code, it took four and six. The first command of a
resumed connection in each cell costs one more write, the claim.

## Where the build differs from the first design

| First design | Built | Why |
| --- | --- | --- |
| The host stores the hashes of a command's topics | The history of the routes stays, as a predicate without progress | Stored commands have no hashes, so the migration needs it anyway. The protocol needs no routes, and a cut-off host none that are stale. |
| A removed route drops its commands without a gap | The session still reads the cells of a removed route, and reports each command | `route add` and `apply` also remove routes, and would have lost commands silently. It costs those feeds for up to 30 days. |
| A full table of consumers refuses | It evicts the longest idle, and raises a horizon | Values must continue, so a refusal needs that horizon too. And abandoned sessions would lock devices out. |
| Compare-and-set on a revision | A claim, and then revisions of that owner | The last update of an ended connection would otherwise close its successor. |
| The read of a feed returns the consumer | It names the last commands, and the connection reads its consumer only if one may be selected | The subscription layer needs no consumer key. A resumption costs a second read per cell that has commands. |
| A session ID in the consumer | The epoch of its last writer | A connection without its record knows no session ID, but a lower bound of the session's first epoch. |
| Commands of 0.4.0 are reported | The old record's positions and exchanges are read, never rewritten | They are delivered, and no migration can be half done. |
| Blocks of packet IDs at the first exchange | At SUBSCRIBE for a filter of one cell, with the filter's start | A room that is cut off then keeps QoS 2, and its commands, with no replica of the record. |

QoS 1 commands of one cell go one at a time. With several in flight, a resend of "dose" can follow a later "stop".
Feeds now carry all event names, because only then can any feed continue another's position.

## What the simulation and the old tests found

| Fault of the first version | Found by |
| --- | --- |
| A replayed value at the end of a queue made an earlier command be inserted after later values. | Seed 6 |
| The cell's old delivery log was deleted at the first update, which a SUBSCRIBE can cause before anything has read it. | Seed 136 |
| The last command of a name was in the first batch, so the loss of earlier ones went unreported. A batch now also names the last one before it. | Seed 3,202 |
| A stalled cell took the free slots of the client's window for its next commands. | `test_commands_of_a_cell_without_a_majority_delay_no_others` |

The dose that a deleted cell lost without a gap had no known cause. Reading the listing gave one, and
`test_a_deleted_dose_is_reported_although_the_host_of_its_cell_fails` fails on 0.5.0. The recorded histories that first showed it were not rerun.

## Changed tests

| Test | Change, and the behaviour that requires it |
| --- | --- |
| `test_skips_to_the_current_value_after_a_gap`, `test_flags_a_resent_command_after_a_gap_of_an_earlier_connection`, `test_repeats_the_gap_flag_of_a_value_that_was_not_acknowledged` | They cause their gap with dropped commands. Values that a session misses while it is away are no gap. |
| `test_reports_a_gap_for_a_missed_event_of_a_deleted_cell` | Renamed; a value expects no gap. |
| `test_keeps_the_commands_of_a_slow_client_whose_route_is_added_again` | Replaced with `test_reports_each_command_of_a_slow_client_whose_route_is_removed`. A connected client's commands end with their route. |
| `test_resends_no_command_whose_route_has_moved_to_another_cell` | One command is one report, not two. |
| Tests that remove a route while commands wait | They pass `--force`. |
| `test_refuses_filters_beyond_the_limit` | The limit is 8,192. |
| `test_delays_commands_until_their_record_has_room` | Deleted, because commands take no room there. `test_evicts_abandoned_sessions_for_the_other_devices_of_their_token` is new. |
| `test_delivers_commands_to_a_session_whose_record_is_full` | Its sessions stay connected, or they would be evicted. |
| `test_a_value_that_waits_for_a_command_delays_no_other_cell` | A dose before the outage gives the wildcard its packet IDs. |
| `test_a_cancellation_at_a_minority_is_reported_before_its_value` | A report precedes the cursor's commit, so a later connection does not repeat it. The test finds it in the failed node's log. |
| `test_delivers_the_queued_commands_of_an_older_session_once` | Stricter: five stages of an exchange, two releases, and a second resumption. |
| `test_runs_a_qos_2_resend_on_the_replaced_route_of_its_original`, `test_recognizes_a_qos_2_resend_after_its_route_is_replaced` | [A resend takes the routes of its original](bugs/replaced-route-repeats-qos2-publish.md): it runs in the previous cell, and is no `already_applied`. The unit tests of the pairing went with it. |
| The four scripted tests of command floors and delivery logs | Replaced with `scripted/consumers.rs`. |
| The known-issue tests of the fixed bugs | Ordinary tests. The double failure now expects the value to wait, and the unrecorded UNSUBSCRIBE the dose before its stop. |

## Open

- A consumer keeps a wildcard filter that was removed while the cell was not in the connection's memory, and all filters of an
  ended session. If the client subscribes to the same text while no replica of its record answers, it gets the commands from in between.
  The simulation found that (seed 3,068). Removing a wildcard from every cell first would make UNSUBACK wait for all of them.
- A node at a minority still disconnects a wildcard client, and a copied filter there selects no command. Both follow
  `is_isolated` and `may_be_isolated`. For a cut-off room the first must become "no majority of my zone". The second must stay site-wide,
  because the other side can acknowledge an UNSUBSCRIBE.
- A sink can use `Operation::AccessConsumer` with its own key and an empty or own state, and `ReadEvents` after the cursor.
- Reports are in one node's memory and log. The gap flag is replicated, but the report is not.
