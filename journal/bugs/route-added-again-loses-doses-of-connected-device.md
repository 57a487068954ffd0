# A route that was removed and added again lost the doses of a connected device

## Status

Fixed by [one cursor per device](../delivery-cursors.md). A cell's queue and position outlast its feeds. The test is `test_a_wider_route_keeps_the_waiting_commands`. The sections below describe 0.5.0.

## Found by

An independent model tester of client histories.

## Symptom

A device with a silent link had 20 waiting doses. After `route remove` and `route add`, it got only the 16 that were in flight, and no report.

## Cause

A running feed lost its position with its route. Only a resumption reported a removed route.

## Fix

A connection that is behind when a route is removed reports a gap, and keeps the position of the feed. The feed continues there if the route is added
again.

## Cost

The gap is reported at the removal, also if the commands arrive later.

## Test

`test_keeps_the_commands_of_a_slow_client_whose_route_is_added_again` in `tests/mqtt/test_delivery.py`.
`test_known_issue_wider_route_loses_waiting_commands` in `tests/regressions/test_route_changes.py` shows the open case.
