# A will did not reach a healthy cell while another was unavailable

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A will's topic had two routes. The second cell got no will during an outage of the first.

## Cause

The calls ran one by one, and the first temporary error ended the attempt.

## Fix

The cells are called concurrently. The node remembers those that have finished, so that its later attempts do not
depend on their deduplication entries.

## Cost

None.

## Test

`test_runs_a_will_in_each_cell_that_is_available` in `tests/regressions/test_mqtt_publish_faults.py`.
