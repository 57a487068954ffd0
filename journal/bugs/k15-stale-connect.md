# A CONNECT that waited at a paused node took the session back

## Status

Partly fixed. Without its record, Session Present is still a guess, and connections are still ordered by clocks.

## Found by

The authors, in journal/mqtt-sessions.md.

## Symptom

A client gave up on a paused node and connected to another. If its FIN was lost, the first node later accepted the
old CONNECT and displaced the live connection.

## Cause

A connection's epoch came from the time at which the node read the CONNECT.

## Fix

The epoch comes from the time at which the kernel received it (`TCP_INFO`). A CONNECT that has waited 0.4 s also
yields to a connection that clocks cannot order against it.

The two other parts need the record, and the alternative is to refuse a relay whose own cell is healthy. A wrong
Session Present is corrected by a disconnection.

## Cost

A client whose CONNECT waited, and which had connected less than a second before it, is refused once.

## Test

Open: `test_known_issue_reports_no_session_after_a_clean_start_during_an_outage`. Fixed:
`test_refuses_a_connect_that_waited_while_its_client_connected_elsewhere` in
`tests/regressions/test_mqtt_connection_faults.py`.
