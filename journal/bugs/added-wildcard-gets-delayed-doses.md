# An added wildcard filter got doses from before its SUBSCRIBE

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A device had two filters for one cell. Pushes to its node were delayed for 0.6 s. It added a wildcard filter, and got three doses that the cell had emitted earlier.

## Cause

The pushes to a feed of one cell were not compared with the start of their filter, because that feed restarts for each new filter. It does not for a wildcard.

## Fix

Such a push is compared unless a filter that names the cell gives it the topic. The start of that filter is a quorum read, which clocks must not overrule.

## Cost

None.

## Test

`test_an_added_wildcard_gets_no_earlier_command_from_the_feed_of_its_cell` in `tests/regressions/test_delivery_faults.py`.
