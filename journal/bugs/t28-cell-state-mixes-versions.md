# T28: `cell state` mixed two versions

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

For a state above 64 KiB that changed meanwhile, about 60% of the outputs had a moved key twice or not at all.

## Cause

The command joined pages and ignored their versions.

## Fix

The route has `all=true`, which reads the state in one operation, and the command uses it. Repeating the read until
the versions agree would never end on a busy cell.

## Cost

One response of up to the state limit (1 MiB at most). The Rust `StateQuery` has one more field.

## Test

`test_cell_state_prints_one_version_of_a_large_state` in `tests/regressions/test_command_line.py`.
