# Restored current values kept their old fencing tokens

## Status

Fixed.

## Found by

An independent model tester of the operator's tools, as a lead.

## Symptom

A device had received "on" after the backup. The restored "off" had a lower token, so a device that compares tokens
would drop it.

## Cause

A restore or recovery raised the cell's version, and left its current values and fallbacks unchanged.

## Fix

The first read of events in a new generation gives the current values tokens at the start of that generation, in
their order. Stored events keep theirs: with new ones, a resumed subscriber would receive old commands again.

## Cost

That read commits once for each cell with current values.

## Test

`restored_current_values_have_higher_tokens_than_the_source_issued_after_the_backup` in
`crates/protocol/tests/scripted/backup.rs`.
