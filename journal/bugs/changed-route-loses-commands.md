# A route change lost waiting commands without a report

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A route was removed, or got another event or topic, while a session was away. Its waiting dose never arrived, and `route drops` showed nothing.

## Cause

A gap was reported only if the session no longer had a feed for the route's cell.

## Fix

At its resumption, a session gets a gap for each route of its filters that was removed since its last connection and not added again.

## Cost

That gap is reported even if no command was waiting.

## Test

`test_reports_a_gap_if_one_of_two_routes_of_a_cell_is_removed` in `tests/mqtt/test_delivery.py`.
