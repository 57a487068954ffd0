# An overlapping route or filter discarded queued doses

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

Two doses waited for a session. After a route for another event of their cell was added, it got only a later dose.

## Cause

A new feed [reads all events of a shared cell](two-filters-reorder-events.md), but started at its own route. It queued the later dose first, and the
older feed then took the earlier ones as cancelled.

## Fix

A new feed starts no later than any pattern that may share its cells. The position of a feed of one cell is a token, which a pattern cannot start
from, so patterns leave the later events of that cell to it while it lags.

## Cost

A new feed can read 20 s or more of earlier events.

## Test

`test_keeps_queued_commands_if_an_overlapping_route_is_added` in `tests/mqtt/test_delivery.py`.
