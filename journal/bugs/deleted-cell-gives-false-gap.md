# A deleted cell gave a false gap to a resumed pattern

## Status

Fixed by [one cursor per device](../delivery-cursors.md). Only a dropped command above the session's cursor is a gap. The test is `test_a_wildcard_gets_no_gap_for_a_value_of_a_failed_node`. The sections below describe 0.5.0.

## Found by

An independent model tester of the fixes.

## Symptom

A wildcard session got a cell's only event, the cell was deleted, and the session resumed 12 s later. It was told of a gap.

## Cause

A pattern resumes 20 s or more before its last event. A deleted cell kept only the token and time of its last dropped event, and a session's record
did not show which values it got.

## Fix

A deletion stores the last token of each event name, and a read returns those with its gap. A subscription to another name gets no gap. A wildcard
session stores the last tokens of its 128 newest topics: after a deletion, with its position, and when its connection ends. No value waits for that
write. Not reading deleted cells would [lose their commands silently](deleted-cell-loses-events-without-gap.md).

## Cost

A deleted cell keeps up to 64 names. The record of a wildcard session grows by up to 4 KiB.

## Test

`test_reports_no_gap_for_a_delivered_value_of_a_deleted_cell` and `test_reports_a_gap_for_a_missed_event_of_a_deleted_cell` in
`tests/mqtt/test_delivery.py`. Open: `test_known_issue_no_gap_for_a_value_of_a_failed_node` in `tests/regressions/test_delivery_faults.py`.
