# Removing an exact filter lost the doses of a remaining wildcard filter

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A resumed client unsubscribed its exact filters while 120 doses waited. It lost up to 104 of them, with no report.

## Cause

The pattern had left those events to the feeds of their cells, which the UNSUBSCRIBE removed.

## Fix

Patterns restart at their positions when the feed of one cell is removed before it has read those events.

## Cost

They read their cells again.

## Test

`test_keeps_the_commands_of_a_pattern_when_a_filter_of_one_cell_is_removed` in `tests/mqtt/test_delivery.py`.
