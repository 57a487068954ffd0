# A publish that had failed was acknowledged and dropped

## Status

Fixed for temporary failures. Open for permanent ones with MQTT 3.1.1.

## Found by

The authors. An independent model tester of MQTT named `outbox_full`.

## Symptom

A publish was acknowledged and dropped while its cell's outbox was full, or while a node had no room for its new
cell. With MQTT 3.1.1, the PUBACK of a forbidden, unrouted or failed publish is that of a success.

## Cause

The node took every error except `unavailable` and `overloaded` for permanent. MQTT 3.1.1 has no negative
acknowledgement.

## Fix

A cell records no `outbox_full` outcome for an MQTT message, and answers `overloaded`. The node repeats the message,
and later publishes wait for it. A retry under a new message ID would have run after them. The node also repeats a
publish or a will after `node_full`.

For a permanent failure, the only alternative in MQTT 3.1.1 is to disconnect (MQTT-3.3.5-2). The client then resends the
publish, and everything after it, for ever (journal/mqtt-sessions.md). Disconnecting only once tells it nothing, because a
network fault looks the same, and makes its later QoS 1 publishes run twice. Withholding the PUBACK takes a slot of its
window for ever, so 20 failures silence a gateway. Each also breaks the promise that such a publish is acknowledged
without a disconnection.

## Cost

While a full outbox drains, a client's later publishes to that cell wait too. If it [does not drain](full-outbox-blocks-stop.md),
publishes beyond a reserve of 512 sends still fail.

## Test

`test_repeats_a_publish_while_the_outbox_of_its_cell_is_full` in `tests/regressions/test_mqtt_publish_faults.py`,
and `test_known_issue_tells_a_version_3_client_of_a_failed_publish` in `tests/mqtt/test_resends.py`. `node_full` has
no test.
