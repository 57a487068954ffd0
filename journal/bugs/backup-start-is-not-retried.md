# `backup` failed if its node died during its first request

## Status

Fixed.

## Found by

The project's own test run, on a loaded machine.

## Symptom

`fault_25_sends_of_many_cells_take_effect_once` ended with "no backup was written".

## Cause

The client does not repeat a `POST`. The exports had their own retry, but the start did not. The failed run's log
does not name the request, so this is its likely cause.

## Fix

The start, which changes nothing, has the same retry.

## Cost

None.

## Test

`test_backup_starts_through_another_node_if_the_first_fails`.
