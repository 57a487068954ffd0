# A paused node ran an abandoned `drain` after `drain --undo`

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

`drain` timed out at a paused node and succeeded through another. After `drain --undo`, the paused node continued
and drained the target again.

## Cause

The client [waits for an attempt's deadline](abandoned-deploy-undoes-rollback.md), but the node counted that from
its reading of the request.

## Fix

The timeout of every `PUT` and `DELETE` counts from the kernel's receipt, and an expired one gets `unavailable`.

## Cost

One system call for each such request. A request that the network itself delays beyond its timeout is not
recognized.

## Test

`tests/regressions/test_expired_write.py`.
