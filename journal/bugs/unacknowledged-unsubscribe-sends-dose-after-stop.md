# An unacknowledged UNSUBSCRIBE lets a dose follow its stop

## Status

Fixed by [one cursor per device](../delivery-cursors.md). A filter is removed only once the record has lost it. The test is `test_no_dose_follows_a_stop_after_an_unrecorded_unsubscribe`. The sections below describe 0.5.0.

## Found by

A recorded history under faults.

## Symptom

A device removes its filter for doses while its record has no majority, and gets no UNSUBACK. It gets a stop through another filter, and its connection ends.
At its resumption it gets the doses from before that stop.

## Cause

The removal applies to the connection at once, but never reaches the record, which keeps the filter and its position.

## Fix

None was attempted. Left to try: raise a cell's floor before each value while the removal of a filter is uncommitted.

## Cost

None.

## Test

`test_known_issue_dose_follows_stop_after_an_unrecorded_unsubscribe` in `tests/regressions/test_resumption_cancels_commands.py`.
