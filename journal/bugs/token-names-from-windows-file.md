# `token create` refused names from a Windows text file

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

The documented `xargs` command failed for a file with CRLF or a byte order mark, and its error showed a name that
looked valid.

## Cause

`xargs` passes those characters on.

## Fix

The command removes them, and skips blank lines.

## Cost

None.

## Test

`test_token_names_may_come_from_a_windows_text_file` in `tests/regressions/test_operations.py`.
