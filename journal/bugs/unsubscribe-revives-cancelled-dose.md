# An UNSUBSCRIBE released a cancelled dose

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A stop cancelled a dose that was in flight to a disconnected device. The device resumed, removed that filter at once, and got the dose with its PUBREL.

## Cause

Queued commands outlast their filter, but only the current filters gave a cancelling value its topic.

## Fix

The topics of the queued commands count as filters when a read looks for cancellations and for removed routes.

## Cost

None.

## Test

`test_releases_no_cancelled_command_after_its_filter_is_removed` in `tests/mqtt/test_filter_changes.py`.
