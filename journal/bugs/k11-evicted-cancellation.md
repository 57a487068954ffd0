# A cancelled command was delivered after 512 event names had ended

## Status

Fixed.

## Found by

Recorded with 0.4.0, and reproduced by an independent model tester of the known bugs.

## Symptom

A command in a session's record was cancelled by a later value. After 600 other names of the cell had ended, the resumed session received it.

## Cause

The cell keeps the cancellations of 512 names. When it evicts one, it drops its own earlier commands, but not the copies in session records.

## Fix

The cell stores the highest evicted token, and each read returns it. The MQTT queue discards the commands below it, and reports a gap.

## Cost

A waiting command that was not cancelled is discarded too, if it is older than an evicted cancellation.

## Test

`read_reports_the_token_of_an_evicted_cancellation` in `scripted/current_values.rs`, and `tests/regressions/test_evicted_cancellation.py`.
