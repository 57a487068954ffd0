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

The `onError` commits, and the callback of its own refused send waits with the backoff of a failed timer. A first version failed the
whole `onError` until its send fitted, which also held back its state and events, such as an alarm or a count of attempts.

## Cost

Those callbacks accumulate. From 768 KiB on, a timer whose excess send needs another one waits for the destination.

## Test

`callback_that_repeats_a_refused_send_is_retried_after_a_delay` and
`callback_that_repeats_a_refused_send_commits_with_a_growing_delay` in `scripted/sends.rs`.
