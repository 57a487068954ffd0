# A failed QoS 2 publish ran again, or gave its error to a new one

## Status

Fixed.

## Found by

Independent model testers of MQTT and of client histories.

## Symptom

With MQTT 5, `start` failed and `stop` succeeded, and the client lost both PUBRECs. The resent `start` ran again,
after `stop`. In the other direction, a new publish with the packet ID of a failed one got the old error after a
node failure.

## Cause

No PUBREL follows a failure PUBREC, so the node deleted the receipt when it queued that PUBREC. It waited neither
for the client nor for the deletion's commit.

## Fix

The failure replaces the receipt, and commits before its PUBREC. A resend (DUP, same content) gets the stored
failure without any call; a publish without DUP replaces it. Keeping only the message ID would have held the
sender's floor in every cell, and would not cover a publish that was refused before its call.

A PUBREL proves that the client has read every earlier PUBREC, so it deletes the failures before it. At most 1,024
remain, which is Receive Maximum. The failure is a suffix of the stored receipt, so receipts of 0.4.0 decode
unchanged.

One case cannot be decided: a new publish with the same packet ID and content, whose first attempt was lost with its
connection. It has DUP, and gets the earlier failure.

## Cost

One more write before a failure PUBREC. A QoS 2 publish that calls nothing now also stores a receipt.

## Test

The four tests of failures in `tests/mqtt/test_resends.py`.
