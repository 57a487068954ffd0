# `cell inspect` showed the old tokens of restored current values

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

It showed generation 0, while a subscriber got generation 1.

## Cause

Only a read of the events moved the values to the new generation.

## Fix

An inspection does so too.

## Cost

The commit that the first subscription caused can now come from an inspection.

## Test

`inspection_shows_a_restored_value_with_the_token_that_subscribers_get` in `scripted/current_values.rs`.
