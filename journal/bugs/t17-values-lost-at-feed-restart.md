# A connected subscriber lost values when its session record stalled

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

Persistent wildcard subscribers missed up to 365 alarms of a healthy cell, without a gap.

## Cause

A feed restarts once its commands can continue. It then skipped every value that was not current, as a resumed session must.

## Fix

Only values from before the connection are skipped. Commands now also wait in the connection's queue while the record stalls, so most stalls restart no feed.

## Cost

None.

## Test

`test_a_record_outage_loses_no_value_and_reorders_no_command` in `tests/regressions/test_delivery_faults.py`.
