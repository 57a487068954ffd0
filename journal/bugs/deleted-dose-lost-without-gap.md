# A dose of a deleted cell is lost without a gap

## Status

Open.

## Found by

Recorded histories under faults.

## Symptom

Three of ten histories lost such a dose, with the session record available.

## Cause

Not established.

## Fix

Not attempted.

## Cost

None.

## Test

None.
