# `key rotate --force` reported a retired key and changed nothing

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

After a routine rotation to `new.key`, the manual's command for a stolen board printed "The old key is retired". The
stolen card could still join.

## Cause

An existing file resumes a rotation, and one that had ended long ago counted as completed now.

## Fix

The response has `is_unchanged`, and the command says so. With `--force` it fails.

## Cost

A script that repeats a completed `key rotate --force` gets status 1.

## Test

`excludes_the_old_key_after_a_forced_rotation`.
