# The deployment that fixed a failed `stop` parked it

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

`stop` failed, and an unrelated timer succeeded. The corrected code had a migration hook, and the pump stayed on.

## Cause

The retry could write only keys of the run that set it, and the writes of the hook counted as its own.

## Fix

The retry may write the keys of the hook if [dry runs](k18-parked-stop-and-stale-on.md) show that it commutes with the later timers.

## Cost

A hook that emits another event, or sends to another destination, still parks it.

## Test

`tests/regressions/test_late_timer_retry.py`.
