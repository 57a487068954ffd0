# A reconnection during an outage of the session record cancels queued commands

## Status

Open.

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

Not attempted. That fix stays, because before it the dose followed the later value, which can be a stop. Left to
try: wait longer than a failover, and disconnect the client instead of cancelling. The 36 commands without a report
are not traced.

## Cost

None.

## Test

`tests/regressions/test_resumption_cancels_commands.py`.
