# A large bridge was blocked by its UNSUBSCRIBE packets

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A bridge with 300 outgoing topics passed nothing while its record had no majority.

## Cause

The withheld UNSUBACK packets counted toward the limit of 256 acknowledgements.

## Fix

They have their own limit, above the 512 changes that a stalled record accepts.

## Cost

None.

## Test

None in CI; the tester's script uses real bridges.
