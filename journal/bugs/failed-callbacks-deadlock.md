# The fix of T8 let failed callbacks refuse each other

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

With 768 KiB of failed callbacks, corrected code whose callback sends again never succeeded.

## Cause

The limit on failed callbacks also refused the runs that would reduce them.

## Fix

It does not apply to a callback's own run. The outbox still bounds its sends.

## Cost

None.

## Test

`tests/regressions/test_failed_callbacks_deadlock.py`.
