# A clean start during an outage left the old session resumable

## Status

Partly fixed. The session survives if its client resumes it before the record returns, if the node reaches no
replica or restarts, or if the node disconnects the client because it is isolated.

## Found by

An independent model tester of MQTT, as a lead.

## Symptom

After a clean start and a later resumption, CONNACK reported the old session, with its filters and queued commands.

## Cause

A connection that ended gave up its claim after 5 s, and only the claim ends the stored session.

## Fix

It keeps waiting if a replica shows a session. Waiting in every case would let one-shot clients use up the node's
connections during a long outage.

## Cost

None.

## Test

`test_ends_the_session_at_a_clean_start_during_a_long_outage` and
`test_known_issue_reports_no_session_after_a_clean_start_during_an_outage` in
`tests/regressions/test_mqtt_connection_faults.py`.
