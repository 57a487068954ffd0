# A cancelled command arrived after its route had moved

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A dose was in flight when the link died, a value cancelled it, and the route moved to another cell. The resumed session got the dose.

## Cause

A value cancels through the current routes, which no longer gave it the command's topic.

## Fix

A stored command whose route was removed is discarded as a gap. A node that is known to lack routes verifies no command.

## Cost

None.

## Test

`test_resends_no_command_whose_route_has_moved_to_another_cell` in `tests/mqtt/test_delivery.py`.
