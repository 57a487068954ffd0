# An added wildcard filter let a value pass a dose

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A device added a wildcard filter while its cell emitted a dose and a value. It got the value first.

## Cause

The new pattern omitted the dose, which preceded its start, and converted the value for the older filter before the cell's own feed did.

## Fix

A pattern leaves every event to the feed of its cell, if that has yet to read it. Doing so only for a lagging or restarting feed still reordered 6 of
40 trials.

## Cost

None.

## Test

`test_keeps_the_order_of_a_cell_while_a_pattern_is_added` in `tests/mqtt/test_delivery.py`.
