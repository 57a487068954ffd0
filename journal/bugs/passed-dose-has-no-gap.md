# A passed dose was reported as superseded

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

After an upgrade and in a record outage, a device lost a dose of release 0.4.0 with no gap.

## Cause

A later dose had raised the topic's token.

## Fix

It is a gap unless a value follows it on its topic, and the next delivery is marked.

## Cost

None.

## Test

None in CI. The tester's script with release 0.4.0 passes.
