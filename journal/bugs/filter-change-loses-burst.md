# A change of filters discarded a burst

## Status

Fixed by [one cursor per device](../delivery-cursors.md). A replaced feed still brings its queued updates, and a cell's position outlasts its feeds. The test is `test_a_subscribe_keeps_a_burst`. The sections below describe 0.5.0.

## Found by

An independent model tester of the fixes.

## Symptom

A connected client lost 328 of 600 commands when it removed an unrelated filter or added an overlapping one.

## Cause

Every removal restarted the patterns, and a pattern left its backlog to a new feed that could read only stored events.

## Fix

A pattern restarts only if the removed feed has not read what was left to it, and leaves nothing to a new feed while it does not lag.
A feed of all event names does not restart when its filters come to need only one.

## Cost

Such a feed keeps reading events that no filter matches.

## Test

`test_keeps_the_burst_of_a_pattern_when_a_filter_changes` in `tests/mqtt/test_filter_changes.py`.
In `tests/regressions/test_route_changes.py`: `test_an_unsubscribe_that_leaves_one_event_name_keeps_a_burst`, and for the open case
`test_known_issue_a_subscribe_loses_a_burst`.
