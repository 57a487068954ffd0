# T32: a Python error hung a process pool

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

`Pool.map` never returned after a handler error.

## Cause

No error could be unpickled, because `__init__` takes other arguments than `args` holds.

## Fix

`__reduce__`. The tester's related leads were true and are fixed too: a reply that is not JSON raises
`InvalidReplyError`, `close` ends a subscription from another thread, and TypeScript refuses NaN instead of sending
null.

## Cost

A closed Python subscription no longer reconnects.

## Test

`test_errors_survive_pickling` and the two tests after it in `clients/python/tests/test_client.py`.
