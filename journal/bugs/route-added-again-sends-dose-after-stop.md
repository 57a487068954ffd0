# A route that is added again sends doses after their stop

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

The route `out/{name}/dose` is removed while 20 doses wait for a slow device. The cell emits `stop`, which another route delivers. When the first
route is added again, doses 17 to 20 follow the stop, although they were reported as a gap.

A variant has no test: a topic moves to another cell, which emits a value on it, and moves back. The first cell's waiting doses then follow that value.
Before [an earlier fix](route-added-again-loses-doses-of-connected-device.md), those doses were lost instead.

## Cause

From reading the code: the pattern's feed outlives the route, so [the rule for reverted routes](reverted-route-sends-dose-after-stop.md) does not drop
its position. `update_feeds` restarts it at its old time, and `convert_command` compares only the token of the dose's own topic. In the variant, a cell
keeps its unrouted position although another cell serves its topic.

## Fix

None was attempted.

## Cost

None.

## Test

`test_known_issue_dose_of_a_returned_route_follows_stop` in `tests/regressions/test_route_changes.py`.
