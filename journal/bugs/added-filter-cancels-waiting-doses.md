# An added filter cancelled the waiting doses of a pattern

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A slow gateway had doses of 500 cells waiting, and subscribed to another event of some of them. It got only their later doses.

## Cause

The new feed started at the present unless the pattern was known to lag, and passed the commands that the pattern had not read.

## Fix

A new feed always starts at the position of the patterns that overlap it. An UNSUBSCRIBE also waits until the preceding new filters have started, so
that no command falls between the two.

## Cost

Such a feed reads about 20 s of stored events again.

## Test

`test_keeps_the_waiting_commands_of_a_pattern_when_a_filter_is_added` in `tests/mqtt/test_delivery.py`.
