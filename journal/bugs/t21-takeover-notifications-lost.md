# Old connections stayed open after a takeover

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

200 clients moved to another node at once. 136 old connections stayed open, and each got a dose as well.

## Cause

The notification of the previous node was discarded beyond 64 concurrent ones, and was never repeated. It was also
skipped if the claim's first write had succeeded without an answer, and could not pass a broken link.

## Fix

One task per node sends the notifications in batches, and repeats them, also through a third node, until they arrive
or the node counts as failed. A full batch becomes a request to verify all connections. Each connection also
verifies its record about every 2 minutes, in case the notifying node fails.

## Cost

One quorum read per connection every 2 minutes.

## Test

`test_closes_every_connection_after_a_mass_takeover` in `tests/regressions/test_mqtt_connection_faults.py`. The
periodic verification has no test.
