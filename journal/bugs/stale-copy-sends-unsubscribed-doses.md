# A device got doses of a filter that it had removed

## Status

Partly fixed. It remains for a clean start at the minority, and for an UNSUBSCRIBE there before its node misses a ping.

## Found by

An independent model tester of the fixes.

## Symptom

A device unsubscribed on the larger side of a partition, and got a dose of that filter on the smaller side.

## Cause

A stale copy of the record selected commands.

## Fix

A node that sees no majority of the members sends no UNSUBACK, and uses the copy's filters only for values. Never trusting the copy would lose the
queued doses of every outage again.

## Cost

At a minority that lacks the record, a value cancels the commands from before the connection's SUBSCRIBE after 3 s, with a report.

## Test

`test_a_minority_sends_no_command_to_a_filter_that_may_be_removed` and `test_known_issue_a_queued_command_survives_a_resumption_at_a_minority` in
`tests/regressions/test_resumption_cancels_commands.py`.
