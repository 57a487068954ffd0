# A reconnection during an outage of the session record cancels queued commands

## Status

Fixed for a client that stays connected, and for a reconnection after which the record returns within 10 s. In a longer outage, a value
still cancels the commands that it passes on a new connection, with a report.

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

- A connection that has loaded its record knows what the client has. It now sends the stalled commands before the value. It first stores a
  *floor* in their cell, which keeps every other connection of the client from sending them again.
- A connection without its record reads the cell. A value that passes no stored command goes out at once. Any other waits for 10 s, twice the limit of a failover.
- A persistent session that does not answer a command for 10 s is disconnected, and gets it at its resumption. Before, a value cancelled it.

No fix exists for the longer outage while only the record knows which commands were delivered. The new connection cannot tell a delivered dose from a
waiting one, so sending it can repeat it. Sending it after the value reorders them, and withholding the value leaves a relay on. Storing every delivery
in its cell too would double the writes of each command, and was not built.

The 36 unreported commands were on 4 topics, of 35 for that client. A node's table of drops kept the last 32 pairs of client and topic for each reason, and
forgot the rest. That is from the code; the history was not replayed. It now keeps 256 for `event_gap` and `unconfirmed`, and sums all evicted entries in one.

## Cost

A value that follows a stored command is up to 10 s late on such a connection, instead of 2 s, even if the client has that command. A first
version also held the events of other cells, and had one timeout for the whole outage.
Each read that verifies a waiting command has a second request. A cell stores up to 1,024 floors of about 40 bytes.

## Test

`tests/regressions/test_resumption_cancels_commands.py`, and `test_resends_an_unanswered_command_that_a_value_waits_for_after_a_disconnection` in `tests/mqtt/test_delivery.py`.
