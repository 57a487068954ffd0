# K34: tokens reach further than their limits suggest

## Status

Open.

## Found by

A review of the documents.

## Symptom

A `deploy` token for one type can cause calls to all others. A narrow token reads site totals, and the destination
and error of its cell's failed send. `/metrics` needs no token. A partitioned node accepts a revoked token. Backups
are not encrypted.

## Cause

Each is the documented design. A send carries no token. A partitioned node cannot learn of a revocation, and would
have to refuse every client instead.

## Fix

None. Each part was compared with the manual of 0.4.0, which states it, and programs can depend on it: a type that a narrow
token deploys sends to other types, scrapers have no token, `send_failed` names its destination, and a partition keeps serving.
Closing one needs a new feature: a list of permitted destinations, a token for metrics, or a key for backups.

By reading, an HTTP or binary call that a cut-off node has admitted can commit after the heal, within its timeout, although its token
was revoked meanwhile. `revoke` names that node. A submitted call cannot be withdrawn, so the node would have to read the cell first, as it does for
[publishes](t15-stale-routes-drop-publish.md). That was not built: the same token still works on every cell with a majority on that side.

## Cost

None.

## Test

`test_known_issue_deployed_code_stays_within_the_types_of_its_token` in `tests/regressions/test_client_limits.py`
shows the first.
`test_known_issue_refuses_a_token_that_was_revoked_during_a_partition` in `tests/regressions/test_mqtt_publish_faults.py`
shows the revoked token.
