# A route's field rounded numbers, and dropped valid readings

## Status

Fixed.

## Found by

The authors, and an independent model tester of MQTT.

## Symptom

`--field` rounded integers above 2^64 and long decimals. It dropped a valid field beside `1e999`, a real `null`
beside `nan`, and a document with a trailing NUL.

## Cause

The whole payload was parsed into floats, and any `null` of a repaired document counted as `nan`.

## Fix

The pointer selects the field's text. A number of over 15 digits passes unchanged, and other values are formatted as
before.

## Cost

None.

## Test

`test_selects_a_field_whatever_the_numbers_are` in `tests/mqtt/test_payload_limits.py`.
