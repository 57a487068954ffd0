# A session returned after a stale CONNECT, or after a clean start in an outage

## Status

Partly fixed. A node that can reach no node that knows of a clean start still resumes the previous session. No fix
exists for that.

## Found by

The authors, in journal/mqtt-sessions.md.

## Symptom

A client gave up on a paused node and connected to another. If its FIN was lost, the first node later accepted the old
CONNECT and displaced the live connection.

A client made a clean start while its record had no majority. Its next connection was told of a session, and got the
previous session's commands.

## Cause

A connection's epoch came from the time at which the node read the CONNECT. A clean start existed only in the pending
claim of its connection, which a later connection or a restart ended.

## Fix

The epoch comes from the time at which the kernel received the CONNECT (`TCP_INFO`). A CONNECT that has waited 0.4 s
also yields to a connection that clocks cannot order against it.

A node that accepts a connection without its record stores it on its disk until the record has it, and announces it to
all live nodes. No node resumes a session whose last connection precedes a known clean start. For 15 s after a member
returns, a resumption also asks the record's replicas and the previous node, in case it missed the announcement.

Two promises conflict for a clean start at a cut-off node. That node cannot tell the partition from a failure of the other nodes, in which
a client must connect within 3 s without its record. The other side cannot tell it from a failure of that node before the CONNECT, after which the
session must resume on any node. For the same reason, a node that knows nothing of a client reports a session, and disconnects the client if
there proves to be none.

## Cost

A client whose CONNECT waited, and which had connected less than a second before it, is refused once. In an outage, a
clean start waits for one disk write. After a member returns, a resumption makes up to six calls, and waits up to 0.3
s for them. A node remembers the announcements of 3,584 to 7,168 clients, and stores about 6,000 connections without a
will. It accepts further ones without storing them.

## Test

Open: `test_known_issue_reports_no_session_after_a_clean_start_at_a_cut_off_node`. Fixed:
`test_refuses_a_connect_that_waited_while_its_client_connected_elsewhere`,
`test_reports_no_session_after_a_clean_start_during_an_outage` and
`test_ends_the_session_at_a_clean_start_whose_node_restarts` in `tests/regressions/test_mqtt_connection_faults.py`.
