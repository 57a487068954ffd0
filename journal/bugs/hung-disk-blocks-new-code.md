# A node with a hung disk never loaded a new deployment

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

Through that node, every read-only call of an absent cell ended with `unavailable`.

## Cause

Such a call runs on its ingress, which waited without a timeout for its cache of modules. The removal of unused
modules blocked later deployments in the same way.

## Fix

Each operation on the cache has a timeout of 1 s. A module that cannot be read is fetched, and a write continues in the
background. At most four reads and four writes are queued.

## Cost

A node whose card needs over 1 s for a read fetches a module that it already has.

## Test

`test_node_loads_new_code_while_its_module_file_hangs` in `tests/regressions/test_operations.py`.
