# `deploy` ignored a tsconfig.json that was not UTF-8

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

With a file in Windows-1252 or UTF-16, `deploy` succeeded and compiled class fields differently.

## Cause

`oxc_resolver` skips a tsconfig.json if it cannot read that file or one that it extends.

## Fix

The bundler loads each tsconfig.json up to the one that applies, and fails with its name.

## Cost

Such a project must save the file as UTF-8.

## Test

`test_a_tsconfig_that_is_not_utf8_fails_unless_a_nearer_one_applies` in `tests/regressions/test_scripts.py`.
