# During a restore, publishes to the backup's routes were dropped

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

Ten readings got a PUBACK during a restore, and none took effect.

## Cause

The routes were not restored yet, so the publishes counted as `unrouted`.

## Fix

A catalog that is being restored confirms no drop, so the publish waits.

## Cost

Unrouted publishes fill a client's window during a restore.

## Test

`test_holds_an_unrouted_publish_during_a_restore` in `tests/regressions/test_mqtt_publish_faults.py`.
