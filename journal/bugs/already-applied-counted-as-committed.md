# A publish whose outcome was forgotten counted as committed

## Status

Fixed from the code; not reproduced.

## Found by

A review of the code.

## Symptom

A publish that had failed could be missing from `route drops`.

## Cause

If a reply is lost and the cell has evicted it, the node's repetition gets `already_applied`. The node took that for a
success, but it also follows a handler's error.

## Fix

It is reported as `already_applied`, and MQTT 5 gets that message. The reason code stays Success, because a client
that publishes again after a failure could repeat a dose.

## Cost

None.

## Test

None. It needs a lost reply, and 48 KiB of later errors from the same client before the repetition.
