# K21: a second rollback, and partial or inconsistent results of `apply`

## Status

Fixed. An outage can still interrupt `apply`, which then says so and can be repeated.

## Found by

An operator trial by an independent model tester.

## Symptom

A second `deployment rollback` installed the bad module again. `apply` stopped after 12 of 40 types with
`too_large`. `apply --force` of a file without `[routes]` removed a method that a route needed.

## Cause

The rollback took the previous entry of the history, which after a rollback is the removed module. No dry run
checked the catalog's size. The routes were checked only if the file had some.

## Fix

After a rollback, the command needs `--to`: going further back would be a guess, since the operator may be repeating
a command whose outcome was unknown. The dry run checks the catalog's size, with the bytes of the other planned
changes. A removed method makes `apply` check the existing routes.

## Cost

The size check is an upper bound (512 bytes per type, and no credit for removals), so it can refuse a file that
would just fit. `deploy --force` still removes a routed method; its refusal without `--force` now names routes.

## Test

The rollback test and the two `apply` tests in `tests/regressions/test_command_line.py`.
