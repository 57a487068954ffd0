# A wildcard that was added in a partition discarded doses

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A cell emitted three doses while a device's node could not reach it. The device added a wildcard filter. After the heal it got a fourth dose, and the
others were reported as `superseded`.

## Cause

The SUBSCRIBE restarted the cell's feed, which then counted as new instead of unavailable. A pattern leaves no event to a new feed, so it passed the doses.

## Fix

A feed stays unavailable across a restart.

## Cost

None.

## Test

`test_a_wildcard_that_is_added_in_an_outage_passes_no_command` in `tests/regressions/test_delivery_faults.py`.
