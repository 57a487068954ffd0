# A QoS 2 publish ran twice if its route was replaced before the resend

## Status

Fixed, except for receipts that release 0.4.0 has stored.

## Found by

The authors, from a tester's lead.

## Symptom

A client lost its PUBREC, and the route got another field or cell. The resend dosed again. So did one with the device's own message ID
after the route was renamed. After a change of `--map`, the resend failed with `sequence_reused`, although the publish had run.

## Cause

The message ID depended on the route, and only the cell of the original call knew its outcome.

## Fix

A receipt stores the definitions of the routes that have a call. If any of them has changed, a resend takes exactly those routes, so it
has the calls and message IDs of its original. The cells deduplicate the calls that have run, and run the others.

Release 0.5.0 moved the resend to the new routes instead. It paired each old call with a substitute, which first used the old ID for an
operation without an effect. That needed three further fixes, and could not pair routes that nothing tells apart. A resend with a receipt of
that release runs no call that may be a substitute, and reports it as `already_applied`.

An ID that depends only on a call's index was rejected: it misses a change of the cell, and an added route shifts the indexes.
Dropping each such resend would lose a publish whose original never ran.

## Cost

A receipt of a routed publish grows by the text of each route, typically 60 bytes and at most 1 KiB. A resend can call a cell whose route
was removed since its original arrived.

## Test

`test_recognizes_a_qos_2_resend_after_its_route_is_replaced` in `tests/mqtt/test_resends.py`, and the tests with `qos_2_resend` in their
names in `tests/regressions/test_mqtt_publish_faults.py`.
