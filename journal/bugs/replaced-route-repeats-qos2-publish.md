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

A receipt lists the cell and message ID of each call. If a resend lacks a listed call, its new calls first *fence* that one: they use its ID in its
cell for an operation without an effect. If the ID was used, the resend ends as `already_applied`. Otherwise the original can never run, and the new calls do.

That fix lost a publish whose connection ended between the fence and the new call, if the route changed back before the next resend: the
original call met its own fence, and ended as `already_applied`. A call that has a substitute now never runs under its ID again. If its route
returns, it gets a derived ID, and fences both its former ID and the substitute.

An ID that depends only on a call's index was rejected: it misses a change of the cell, and an added route shifts the indexes.
Dropping each such resend would lose a publish whose original never ran.

## Cost

A receipt of a routed publish grows by its cell's name and about 30 bytes for each call. While the previous cell has no majority, the
resend waits, and so do the client's later publishes to the new cell.

## Test

`test_recognizes_a_qos_2_resend_after_its_route_is_replaced` in `tests/mqtt/test_resends.py`, and
`test_runs_a_qos_2_resend_on_a_replaced_route_if_its_original_has_not_run` in `tests/regressions/test_mqtt_publish_faults.py`.
A returning route has `test_runs_a_qos_2_resend_on_a_route_that_has_changed_back` there, and `publish_runs_once_in_every_history_of_one_route` in
`crates/mqtt/src/inbound/call_list.rs`.
