# A removed route suppresses a QoS 2 resend on another route

## Status

Open. [An earlier fix](rerouted-resend-loses-second-route.md) of this regression is incomplete.

## Found by

An independent model tester of the fixes.

## Symptom

During an outage, a publish runs in only the first of its two cells. The first route is removed, and the second gets a new name and method. The resend
is acknowledged and reported as `already_applied`, but never runs in the second cell.

## Cause

`list_replacements` pairs the call of the removed route with all new routes, even one that already substitutes another call of its own cell.

## Fix

None was attempted.

## Cost

None.

## Test

None.
