# A reconnection during an outage of the session record cancels queued commands

## Status

Fixed, unless the command's state is unknown: [no consumer confirms its filter](../rooms.md) at a minority of the members, no replica of the record answers at CONNECT, release 0.4.0 has emitted the command, or the
cell has evicted its delivery. A value then cancels the command after 3 s, with a report.

## Found by

An independent model tester of the fixes.

## Symptom

A cell emitted a dose and then a value on another topic, while the session was away. The client reconnected during
an outage of 3 s, and got the value but never the dose: 10 of 20 sessions. In one recorded history a session lost
703 commands, of which `route drops` showed 667.

## Cause

The [fix of K12](k12-dose-follows-later-stop.md) lets a value pass after 2 s, and cancels the commands that it
passes. That also applies to the replay of a current value, and 2 s is less than a failover may take.

## Fix

Each cell stores a *delivery log* for each persistent client: the packet ID and stage of its open exchanges, and the last completed command of each topic.
A connection writes it beside the record, before each PUBLISH and PUBREL. So the log shows that a command is unsent, or how its exchange continues.

- If a value waits for a command whose record is unavailable, the log alone suffices. The command keeps its QoS and its resend.
- A connection without its record takes the filters' starts and the positions from the newest replica that answers. It queues the commands that
  precede a value, and skips those that the log shows as completed.
- A persistent session that does not answer a command for 10 s is disconnected, and gets it at its resumption. Before, a value cancelled it.

The first fix wrote to the cell only during an outage. A new connection then could not tell a delivered dose from a waiting one, so a value waited
10 s for either, and cancelled it. A replica's copy cannot replace the log, because it may lack the last writes.

The 36 unreported commands were on 4 topics, of 35 for that client. A node's table of drops kept the last 32 pairs of client and topic for each reason, and
forgot the rest. That is from the code; the history was not replayed. It now keeps 256 for `event_gap` and `unconfirmed`, and sums all evicted entries in one.

## Cost

A command of a persistent session adds up to three writes to its cell at QoS 2, and two at QoS 1. They raise the cell's version, and wait in its queue.
A burst shares them. A command that has just reached its node now waits for a failover of its cell.
A cell stores up to 8,192 deliveries of about 65 bytes.

## Test

`tests/regressions/test_resumption_cancels_commands.py`, `delivery_log_*` in the scripted suite, and `test_resends_an_unanswered_command_that_a_value_waits_for_after_a_disconnection` in `tests/mqtt/test_delivery.py`.
