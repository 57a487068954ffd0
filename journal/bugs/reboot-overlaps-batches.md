# `reboot` took an unrelated restart for its own

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

A node lost power while `reboot` waited for a majority. The commands of two batches then ran 0.5 s apart, and
stopped a majority.

## Cause

The boot count was read before that wait, so the node seemed to have restarted as soon as its command returned.

## Fix

`reboot` reads the batch again after the wait. If a node has restarted or does not answer, it repeats the drain and
the check.

## Cost

One more request for each node.

## Test

`test_reboot_ignores_a_restart_that_precedes_its_command` in `tests/regressions/test_operations.py`.
