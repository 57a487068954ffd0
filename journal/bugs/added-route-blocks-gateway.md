# Adding a route blocked a connection on which one publish waited

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A reading waited for an unavailable cell, and its topic got a second route. The gateway's later `stop` to a healthy
cell did not run.

## Cause

A publish that had to resolve again blocked all new ones, but could not resolve before its calls had ended.

## Fix

It blocks them only once its calls have ended. Its new call is dropped if a later publish has called that cell.

## Cost

None.

## Test

`test_runs_publishes_after_one_that_gains_a_route_while_it_waits` in `tests/regressions/test_mqtt_publish_faults.py`.
