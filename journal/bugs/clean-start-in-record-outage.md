# A clean start during an outage left the old session resumable

## Status

Partly fixed. The other side of a partition can still [resume the session](k15-stale-connect.md).

## Found by

An independent model tester of MQTT, as a lead.

## Symptom

After a clean start and a later resumption, CONNACK reported the old session, with its filters and queued commands.

## Cause

A connection that ended gave up its claim after 5 s, and only the claim ends the stored session.

## Fix

The node stores the clean start on its disk until the record has it, and announces it to all live nodes. A first fix
kept the connection waiting if a replica showed a session. That missed restarts, and resumptions during the outage.

## Cost

One disk write before the CONNACK.

## Test

`test_ends_the_session_at_a_clean_start_during_a_long_outage` and
`test_reports_no_session_after_a_clean_start_during_an_outage` in
`tests/regressions/test_mqtt_connection_faults.py`.
