# The fallback of a replaced route overrode the new cell's value

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

After a route had moved a topic to another cell, the relay got that cell's ON, and then the old cell's OFF.

## Cause

Pending fallbacks were kept by cell and topic.

## Fix

They are kept by topic. An UNSUBSCRIBE of another filter also no longer removes the fallback of a removed route.

## Cost

None.

## Test

`test_sends_no_fallback_of_a_cell_after_its_topic_has_moved` in `tests/mqtt/test_delivery.py`.
