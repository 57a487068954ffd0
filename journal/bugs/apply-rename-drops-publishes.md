# `apply` dropped publishes while it renamed a routed method

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

`apply --force` renamed a method and its route. 3 to 5 acknowledged readings were dropped as `unknown_method`, and
53 with a node down.

## Cause

Only the new routes were checked against the new methods, but the old routes are live until the last step.

## Fix

If a deployment would break a current route, the routes change first. If the new routes also need a new method,
`apply` refuses before any change and names the two safe steps.

## Cost

Renaming a routed method takes two runs.

## Test

`test_apply_never_leaves_a_route_without_its_method` in `tests/regressions/test_command_line.py`.
