# `backup` replaced a symbolic link

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

The link became a regular file. Its target, such as a file on a USB disk, kept the old backup.

## Cause

The finished file was renamed onto the link.

## Fix

The command follows the links first. It fails if the target's directory is absent.

## Cost

None.

## Test

`test_backup_writes_to_the_target_of_a_symbolic_link` in `tests/regressions/test_operations.py`.
