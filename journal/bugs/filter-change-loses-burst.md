# A change of filters discarded a burst

## Status

Partly fixed. The burst is still lost if an UNSUBSCRIBE changes the event name of the pattern's feed.

## Found by

An independent model tester of the fixes.

## Symptom

A connected client lost 328 of 600 commands when it removed an unrelated filter or added an overlapping one.

## Cause

Every removal restarted the patterns, and a pattern left its backlog to a new feed that could read only stored events.

## Fix

A pattern restarts only if the removed feed has not read what was left to it, and leaves nothing to a new feed while it does not lag.

## Cost

None.

## Test

`test_keeps_the_burst_of_a_pattern_when_a_filter_changes` in `tests/mqtt/test_filter_changes.py`.
`test_known_issue_changed_event_name_loses_a_burst` in `tests/regressions/test_route_changes.py` shows the open case.
