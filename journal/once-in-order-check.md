# An independent check of "once and in order"

A model that had not written them read the [sender log](sender-log.md) and the [order of PUBACKs](acknowledgement-order.md) against the manual,
and recorded publishes and commands under faults. All runs used debug builds on a loaded machine.

## Faults

Each test failed before its fix, or fails with a mutation that restores the earlier code.

| Effect | Cause | Found by | Test |
| --- | --- | --- | --- |
| Three doses followed a later command | A connection without its filters passed them. An open exchange held the cursor back, so the consumer stored them singly, under their placeholder's topic. The next connection looked for their real topic. They are now stored for all topics. | Room history, seed 7103 | `passed_behind_an_open_exchange` |
| A device in a cut-off room lost 37 doses, with reports, and got no value | The zone's copy of its filters was read once, for 2 s. Its next SUBSCRIBE then replaced that copy. | The same run | `regains_its_filters` |
| Single doses were lost in a cut-off room, with reports | [Packet IDs](#packet-ids) | Three of six histories in one room | `outlasts_several_interrupted` |
| A call got the reply of an earlier call | A reset of their sender left the earlier one pending under the same ID. Another check fixed this at the same time, by refusing such a reset. | Reading | See the commit "Refuse the reset of a sender whose call awaits its reply" |
| espMqttClient stalled for good if it also used QoS 2 | It compares a PUBACK or PUBREC with its oldest publish of either QoS. The node tracked only QoS 1. | Its source; the test imitates it | `beside_qos_2` |
| A PUBACK passed a new publish of its own cell, whose resend would then run last | One stalled publish lifted the order for all others. 0.5.0 did that too. | Reading | `behind_a_stalled_publish` |

For the zone's copy, the connection now repeats the read, and closes if it lacks one of those filters. Loading them in place would spare the reconnection,
but must merge them with the client's own. Refusing the CONNECT would make a relay depend on the zone's cell.

## Packet IDs

A cell has 16 IDs for a session, each resend retires one, and only the session's record can replace them. A log of one device's packets showed that one connection,
which ended within a backlog, retired the last 12. The next 23 commands had single attempts. The failed runs had no such log, but two of them had the reports of single attempts.

Without the record, only a quarter of the remaining IDs is now open at once, so a backlog needs more rounds of commits; that delay was not measured. By calculation, a block then lasts
through eight such connections instead of one. It can still run out, so a zone now has [spare blocks](spare-packet-ids.md).

## Histories

| Check | Result |
| --- | --- |
| `device_history.py`, before the fixes: seeds 7101 and 7105 to 7108, and the upgrade with 7102 | No violation in 57,102 executions |
| `room_history.py`, before the fixes | Seed 7103 failed. The roaming case passed with 7104. |
| The same, without the limit on open IDs | Seeds 7103 and 7111 passed. 7113 lost doses, and so did one of two runs of 7112. |
| The same, with all fixes: seeds 7112, 7113 and 7116 to 7119 | No violation in 100,209 executions. A wildcard missed 3 doses, with reports. |
| `device_history.py`, with all fixes: seed 7131, and the upgrade with 7132 | No violation in 20,483 executions |
| `publish_history.py`, which is new: 100 paho clients with message IDs, faults of hosts, and an upgrade from 0.5.0 | 59,222 publishes ran once and in order, through 1,139 connections and 877 PUBACKs out of order. Without IDs, the check fails. |
| `scripted/sender_log_history.rs`, which is new, with 40 seeds | Every retry got its first reply or an explicit error, beside deferred replies, deletions, restores, backups and failovers. |

The sender log had no fault. The first version of the publish history passed even without message IDs, because its kills rarely hit an unacknowledged commit. It now breaks connections just after a publish.

## Several hot cells

`several-hot-cells.toml` fails its check of relay commands because that check includes the 5 s of warm-up. Four cells then bring one host twice its capacity,
and it hands three over only after 1.5 s of congestion. The number of late commands does not grow with the run (`quick` profile, six cores of a loaded VM):

| Measured period | Commands | Late | Late messages, without the warm-up |
| --- | --- | --- | --- |
| 4 s | 968 | 303 | 27% |
| 4 s | 972 | 432 | 0.95% |
| 40 s | 5,119 | 322 | 0.30% |

Every command arrived. The delay is real, so the check is unchanged, and the known issues have a row.

## Changed tests

| Test | Verdict |
| --- | --- |
| `hot_cell_keeps_a_small_table…` | Stricter. Its lower limit only shows that a fetch took place. |
| The relay log's `counts_a_repeated_command_once…` | As strict. |
| The site's verdict on relay commands | Stricter: it matches each command, and also runs with faults. |
| `wait_for_stall` in `test_mqtt_publish_faults.py` | As strict. The node has read the publishes before the PUBACK, so a second later they have stalled. |

## Open

Both were found by reading, and have since been [reproduced and fixed](spare-packet-ids.md#a-command-with-two-topics).

- One event can have two topics for one client. A connection that knows only one of the filters stores its exchange for that topic alone. While the cursor is held back, the next connection can
  send the other topic after a later event.
- The logged sequences of a sender are ranges, so a compaction can raise its floor above a delayed message sooner than before. That message gets `sequence_expired`.
