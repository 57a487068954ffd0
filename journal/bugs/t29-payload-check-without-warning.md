# Mismatching payloads ran without a warning

## Status

Fixed.

## Found by

An independent model tester of cells.

## Symptom

A computed enum, a template literal type or `keyof T & string` accepted any string, and `deploy` gave no warning. A
branded union refused valid values.

## Cause

The conversion replaced these types with a wider one and did not record that. An intersection kept only its first
primitive member.

## Fix

A wider type is now marked as approximate, and gives a warning. An intersection drops only its brands. Computed
enums stay approximate, because a combination of flags is a valid value. `Partial` of a tuple no longer accepts
extra elements.

## Cost

Payloads that mismatch such an annotation can now be refused, also by stored deployments.

## Test

`test_an_annotation_is_checked_exactly_or_has_a_warning` in `tests/regressions/test_scripts.py`.
