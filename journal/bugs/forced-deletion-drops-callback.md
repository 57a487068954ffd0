# A forced deletion dropped a scheduled callback

## Status

Fixed.

## Found by

An independent model tester of cells, by reading the code.

## Symptom

Neither `onReply` nor `onError` ran if the source was deleted between the send's removal and its callback.

## Cause

A callback is stored as a timer, and the deletion cleared all timers.

## Fix

The deletion keeps the callbacks that have had no attempt. It still drops the failed ones, which its refusal names.

## Cost

None.

## Test

`forced_deletion_keeps_a_callback_that_has_not_run` in `scripted/sends.rs`.
