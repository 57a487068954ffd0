# Two filters reordered the events of one cell

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A session with a wildcard filter and a filter for one cell resumed, and got `close` before `open`, or a dose after its stop.

## Cause

Each feed read only the event name of its filters, and the cell's feed caught up first.

## Fix

Feeds that may share a cell and differ in their event names read all names, so whichever is first delivers in order. A topic records that it has
got its current value, so the second feed does not repeat it.

## Cost

Such a connection reads events that no filter matches. Beyond 256 topics, an old current value can arrive twice.

## Test

`test_keeps_the_order_of_a_cell_that_two_filters_share` in `tests/mqtt/test_delivery.py`.
