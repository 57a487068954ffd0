# A publish ran after its Message Expiry Interval

## Status

Fixed.

## Found by

A trial of the product from its manual, and the paho interoperability suite.

## Symptom

A dose with an interval of 2 s waited through an outage of its cell, and ran after 12 s with a successful PUBACK.

## Cause

Nothing read the property.

## Fix

A `Request` has an expiry, which starts when the node receives the packet. The cell checks it after deduplication and again after the
run, and stores the failure, so that later publishes of the connection run. The host proposes no effect before a majority check, as for a send.

Dropping the publish at the client's node was rejected: a submitted call cannot be withdrawn, and the first publish of an outage has been submitted.

The kernel reports only the age of a socket's newest data, which is a lower bound. The time since the socket was last empty is an upper
bound, but it grows without limit for a client that saturates its connection, and would drop its fresh publishes. Kernel receive timestamps
(`SO_TIMESTAMPING`) were not built: TCP merges queued segments and keeps the later timestamp.

The node uses an upper bound that stays tight. A connection that was waiting for input dates it by its wake-up, or by the start of a stall of the
whole thread, which a tick every 250 ms reveals. While a socket stays filled, the node counts its queued bytes at most every 100 ms, and whatever follows
them arrived later. That overstates a steady wait at most twofold. The last packet in the socket has the kernel's exact age.
A binary call's timeout still counts from the lower bound; its end promises nothing about the effect.

A resend on a new connection starts the interval again, unless the cell has the original's outcome. A will ignores the interval, which
MQTT counts only from the will's publication. The codec refuses an interval of 0 as malformed, so the node changes it to 1 s before decoding.

## Cost

A publish with an expiry takes a second commit, which those within 100 ms share.

## Test

`test_drops_a_publish_that_expires_during_an_outage` and `test_counts_the_wait_in_the_socket_toward_an_expiry` in `tests/mqtt/test_outages.py`.
