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

A node that sees no majority of the members sends no UNSUBACK, and uses the copy's filters only for values.

No fix for the clean start keeps all promises. The majority cannot tell three failed replicas of the record from three that are cut off and have taken a
clean start. A relay must get its stop, and no dose may follow that, so the dose must be sent or cancelled first. Sending is wrong in the second case, and
cancelling in the first. A minority that refused the clean start would withhold the values of its own cells.

A build that never lets the copy select a command was tried. It passed the test of this bug, but sessions in a plain outage of three of seven nodes lost all 20
queued doses (`test_a_queued_command_survives_a_resumption_in_a_long_outage`). An ended session [still returned](k15-stale-connect.md) if its record was on
the majority's side. So it was rejected.

## Cost

At a minority that lacks the record, unless [the consumer confirms the filter](../rooms.md), a value cancels the commands from before the connection's SUBSCRIBE after 3 s, with a report.

## Test

`test_a_minority_sends_no_command_to_a_filter_that_may_be_removed` and `test_a_queued_command_survives_a_resumption_at_a_minority` in
`tests/regressions/test_resumption_cancels_commands.py`.
