# T11: a full disk was reported as healthy

## Status

Fixed.

## Found by

An independent model tester of storage.

## Symptom

After a restart with full disks, cells were unavailable, and `doctor` exited with 0.

## Cause

The log is overwritten in place, so the store never failed. The clock's file needs a new block, and handlers wait for it,
but its failure was only logged at debug level.

## Fix

A failed write of any state file makes the disk `full` or `failed` until that file has been written.

## Cost

A running node with a full disk stops voting at its next clock write, within a minute, instead of at its next checkpoint.

## Test

`restart_with_a_full_disk_reports_it_until_space_is_freed` in `tools/simulator/tests/simulation/disks.rs`.
