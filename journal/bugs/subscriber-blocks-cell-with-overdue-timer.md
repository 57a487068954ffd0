# The fix of K18 let a subscriber stall a cell whose timer catches up

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A timer kept setting itself to a past time. A subscriber got nothing, and calls took 4 s.

## Cause

A read of events waited for every overdue timer, and calls waited behind it.

## Fix

It waits only during a host's first 256 versions.

## Cost

With more overdue timers than that, a subscriber can get an "on" just before its overdue `stop`.

## Test

`tests/regressions/test_subscriber_blocks_cell_with_overdue_timer.py`.
