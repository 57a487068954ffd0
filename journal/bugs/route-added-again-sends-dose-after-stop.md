# A route that was added again sent doses after their stop

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

The route `out/{name}/dose` was removed while 20 doses waited for a slow device. The cell emitted `stop`, which another route delivered. When the first
route was added again, doses 17 to 20 followed the stop. The same happened if a topic moved to another cell, got a value, and moved back.

## Cause

The feed restarted at its old position, and a command was compared only with the last token of its own cell and topic.

## Fix

A command whose route has been removed is a gap if the connection has queued a later event of its cell, or of another cell on its topic. The record
has no values, so it is also a gap if the session's previous connection ended while the route was absent.

## Cost

In that last case the commands are lost, with a report, even if nothing has passed them.

## Test

`test_no_dose_of_a_returned_route_follows_stop` and `test_no_dose_follows_a_value_that_another_cell_has_sent_on_its_topic` in
`tests/regressions/test_route_changes.py`.
