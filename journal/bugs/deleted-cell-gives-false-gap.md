# A deleted cell gives a false gap to a resumed pattern

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

A wildcard session got a cell's only event, the cell was deleted, and the session resumed 12 s later. It was told of a gap.

## Cause

A pattern resumes 20 s or more before its last event. A deleted cell keeps only the token and time of its last dropped event, and a session's record
does not show which values it got.

## Fix

None. Storing each delivered value would make values depend on the record. Not reading such cells [loses their commands silently](deleted-cell-loses-events-without-gap.md), which is worse.

## Cost

None.

## Test

`test_known_issue_reports_no_gap_for_a_delivered_value_of_a_deleted_cell` in `tests/mqtt/test_delivery.py`.
