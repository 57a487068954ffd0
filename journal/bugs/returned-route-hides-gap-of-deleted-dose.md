# A route that is added again hides the gap of a deleted dose

## Status

Fixed by [one cursor per device](../delivery-cursors.md). The cell keeps its last dropped command of each name, which is compared with the session's cursor. The test is `test_a_route_that_returns_keeps_the_gap_of_a_deleted_cell`. The sections below describe 0.5.0.

## Found by

A recorded history under faults.

## Symptom

While a wildcard session is away, a cell emits a dose and is deleted, and the dose's route is removed and added again. The session gets neither the dose nor a gap.
Three other histories also lack the report of a deleted dose, on built-in topics. They were not traced; in one, the reporting node failed within a second.

## Cause

From reading the code: `has_missed_events` ignores a deleted event that precedes the current route, although an earlier route gave it that topic.

## Fix

None was attempted.

## Cost

None.

## Test

`test_known_issue_returned_route_hides_a_gap` in `tests/regressions/test_route_changes.py`.
