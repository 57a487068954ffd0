# An evicted sender's retry ran twice after a message without `Cell-Since`

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A short-lived sender was evicted, sent a message without `Cell-Since`, and retried its old message, which ran again.

## Cause

An entry that a plain message created had a horizon of 0, so it accepted any `Cell-Since`.

## Fix

Every new client entry takes the horizon of the evicted short-lived senders.

## Cost

A few bytes per plain sender. Entries that 0.4.0 stored keep their horizon of 0.

## Test

`test_an_evicted_sender_gets_no_second_effect_after_a_message_without_since` in
`tests/regressions/test_creation.py`.
