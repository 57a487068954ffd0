# An `onError` that repeated its send ran without pause

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

With a full outbox, such a callback ran 43,000 times in 35 s, and sends with callbacks to a healthy cell stopped.

## Cause

Each refusal of an excess send scheduled the callback at once, and those callbacks filled the quota of new ones.

## Fix

The `onError` of a refused send does not commit with a further refusal if it uses `onError` again. It fails, and is retried with
backoff until its send fits.

## Cost

Those callbacks accumulate. From 768 KiB on, a timer whose excess send needs another one waits for the destination.

## Test

`callback_that_repeats_a_refused_send_is_retried_after_a_delay` in `scripted/sends.rs`.
