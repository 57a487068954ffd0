# A paused node ran a `POST` long after its timeout

## Status

Fixed for HTTP. Fixed for the binary protocol, unless the client keeps writing to the paused node.

## Found by

The authors, from a tester's lead.

## Symptom

A call waited in the socket of a paused node beyond its `Cell-Timeout-Ms`, and ran when the node continued.

## Cause

Only the timeout of a `PUT` or `DELETE` [counted from the kernel's receipt](abandoned-drain-undoes-undo.md).

## Fix

So does that of a `POST`, which includes a rollback and a recovery.

No promise bounds when a call with an unknown outcome takes effect, and none can: a write that a minority has accepted may commit at the next failover.
The kernel reports only the age of a socket's newest data. That is a lower bound for the earlier calls of a pipeline, so the binary protocol uses it too.
It asks the kernel only if the previous input is 100 ms old, which costs a busy connection nothing.

## Cost

One system call for each HTTP call. A call that waits for a starting or overloaded node has that much less time.

## Test

`test_refuses_a_call_that_expired_during_a_pause` in `tests/regressions/test_expired_write.py`.
