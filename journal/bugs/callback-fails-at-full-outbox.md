# A stalled destination held back every callback that sent to it

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

An `onReply` emitted "off" and reported to a cell without a majority. With a full outbox, none of 160 such callbacks
committed.

## Cause

Commit b75f21e gave callbacks their own `RunKind`, and `check_outbox_capacity` did not list it among the runs that
commit without their excess sends.

## Fix

It is listed.

## Cost

None.

## Test

`test_callback_commits_beside_a_stalled_destination` in `tests/regressions/test_callbacks.py`.
