# A timer fires although the migration hook cancels it

## Status

Not a bug; the manual now states it.

## Found by

The authors, by reading.

## Symptom

If a firing is the first run after a deployment, its method runs after a hook that cancels its timer. No later firing occurs.

## Cause

A cell migrates with its next method. That firing was due, and had begun, before the hook ran.

## Fix

Skipping the method was rejected. A hook that renames a timer would then lose that firing, such as the `stop` of a dose or the
"off" of that evening.

## Cost

None.

## Test

None.
