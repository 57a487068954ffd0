# A new subscriber got an older value after a newer one

## Status

Open; seen once, on 50b47cc.

## Found by

A recorded history under faults.

## Symptom

An MQTT subscriber got version 2 of a value as retained, and version 1 six seconds later. In the same history, a new
pattern stream skipped or repeated events. Three later histories showed neither, but no fix is known.

## Cause

Not established.

## Fix

Not attempted.

## Cost

None.

## Test

None.
