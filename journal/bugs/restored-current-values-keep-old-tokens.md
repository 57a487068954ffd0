# Restored current values kept their old fencing tokens

## Status

Open.

## Found by

An independent model tester of the operator's tools, as a lead.

## Symptom

A device had received "on" after the backup. The restored "off" had a lower token, so a device that compares tokens
dropped it.

## Cause

A restore or recovery raises the cell's version, and leaves its current values and fallbacks unchanged.

## Fix

None yet.

## Cost

None.

## Test

`known_issue_restored_current_values_have_higher_tokens_than_the_source_issued_after_the_backup` in
`crates/protocol/tests/scripted/backup.rs`.
