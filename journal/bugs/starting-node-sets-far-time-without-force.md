# `time set` through a starting node moved verified time without force

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

Through a node whose link came up during the request, the swarm's time moved by a day without `--force`.

## Cause

The node checked the step against its own time, which was not verified yet.

## Fix

It first reads the catalog from a majority and waits for its clocks.

## Cost

One more catalog read.

## Test

`test_time_set_through_a_starting_node_needs_force_for_a_long_step` in `tests/regressions/test_client_limits.py`.
