# T33: `call` and `tail` rounded large integers

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

89014103211118510720 was printed as 8.901410321111851e+19.

## Cause

Payloads were parsed into `serde_json::Value`.

## Fix

They stay text (`RawValue`), without their line breaks and tabs.

## Cost

A payload's spaces and escapes are printed as the handler wrote them.

## Test

`test_call_prints_a_large_integer_unchanged` in `tests/regressions/test_command_line.py`.
