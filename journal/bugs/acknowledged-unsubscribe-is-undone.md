# An acknowledged UNSUBSCRIBE was undone

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A device unsubscribed at a node that was cut off, and got UNSUBACK. After its reconnection it got that cell's doses again.

## Cause

UNSUBACK was sent once the write of the record had stalled for 1 s.

## Fix

UNSUBACK waits until the record has lost the filter. The connection stops using the filter at once, and a later SUBACK does not wait.

## Cost

A client gets no UNSUBACK while its record has no majority.

## Test

`test_an_unsuback_waits_until_the_record_has_lost_the_filter` in `tests/regressions/test_delivery_faults.py`.
