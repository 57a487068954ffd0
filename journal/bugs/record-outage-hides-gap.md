# A resumption without its record hid the gap of a deleted dose

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A cell emitted a dose for a session that was away, and was deleted and created again. The session resumed without its record, and got later events but no gap.

## Cause

Only the record's position revealed the gap. Once that was loaded, the token of the later dose counted as proof that the deleted one had arrived.

## Fix

Before the first value of a cell that has dropped events, the connection reads that cell from the positions in the replica's copy, and reports a gap.
Without a copy, it reports the gap when the record returns: a later token of a cell that has passed unread events proves nothing.

## Cost

One more read for each such position. The gap is false if the deleted events were values that the client had got.

## Test

`test_a_deleted_command_is_reported_without_the_record` in `tests/regressions/test_resumption_cancels_commands.py`.
