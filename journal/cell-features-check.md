# An independent check of deferred replies, history, causes, devices and the audit log

A model that had not written them read these features against the manual, used them with bad input, and recorded clients under faults.
Every bug was where two features meet. The histories showed no violation.

## Promises

A deferred call runs once and has one outcome, through retries and failovers. A sample counts once. A chain keeps its caller and its cause ID,
which names one message. No client runs a private method. Each administrative change has an audit entry. The client list shows no
connection that it cannot confirm. WebSocket has the guarantees of MQTT over TCP.

## Fixed

Each test failed before its fix. The first is a scripted test, and the others are in `tests/regressions/test_cell_features.py`.

| Bug | Cause | Test |
| --- | --- | --- |
| 3 of 256 waiting calls got `already_applied` in place of their replies, with no fault. | One run gave more replies than a cell stores for one sender. A poll during its commit got that error, and the host released it just before the pushed reply. | `poll_during_the_commit` |
| A reset of a sender discarded the only record that its waiting call had run. By the code, the ingress's next poll then runs the call again, and a new call with that ID can get the old one's reply. | The reset ignored pending replies. It is now refused while one is pending. | `reset_does_not_repeat` |
| Any administrative request with `?dry_run=true` had no audit entry, although only two routes honour that option. A token was revoked without a trace. | The exemption ignored the route. | `ignored_dry_run_option` |
| After a reset, each reading had the cause ID of the old sensor's reading with that sequence. | The ID was a hash of only the cell and the message ID. It now includes the method and the payload, and [the sender's resets](causes.md#after-a-reset). | `replaced_sensor_has_a_cause` |
| Audited HTTP calls could hold all of a node's connections, and any token can send `Cell-Audit`. | They bypassed the division of HTTP calls among cells. | `leave_connections_for_others` |
| A route could name a private method, and making a method private needed no `--force`. | Both checks compared only names. | `route_cannot_name`, `private_needs_force` |

A series name that is not UTF-8 got an error in plain text, which is now JSON. `apply` no longer orders deployments by private methods, which has no test of its own.

My first two scripted tests of the first bug passed without the fix. Both dropped all of the followers' messages, which also delayed the
confirmation that a poll's answer needs. The bug needs that confirmation before the commit, so the test now delays only the votes.

## Open

A pushed reply that is lost, or that a poll's answer overtakes in the network, is read from the sender's stored replies. It can then be `already_applied`, as for any late retry.

## Histories

`test_deferred_reply_history.py` runs seven nodes. Six audited callers repeat each deferred call through random nodes, with timeouts of 20 ms to 2 s, until they have
got its reply twice. A device publishes each of its messages twice over WebSocket. The hosts of the dosers and of their tank are alternately killed and cut off.
Each message must have one run, one sample and a cause ID of its own, and each call equal replies and an audit entry. The test shows that each check can fail.

Three runs with `FAULT_COUNT=30`, on a debug build from before the fixes, had 1,865, 1,824 and 1,825 messages, and no violation.

Not tested on real processes here: Rust cells, deferred replies in the client libraries, more than minutes of history, and slow disks.
