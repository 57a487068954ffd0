# Two new filters delivered a dose after its stop

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A client subscribed to the doses of all cells and to the values of one, while that cell's host was paused. It got a value, and then the dose before it.

## Cause

Both feeds started at the present, which was a later version for the feed of the one cell.

## Fix

A new feed that overlaps a new pattern starts at that pattern's time, as it did for an existing pattern. So does a feed that still waits for its first read.

## Cost

The start of such a feed relies on the nodes' clocks, like that of any added filter.

## Test

`test_new_overlapping_filters_send_no_dose_after_its_stop` in `tests/regressions/test_delivery_faults.py`.
