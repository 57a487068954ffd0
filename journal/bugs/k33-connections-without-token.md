# K33: connections without a token fill a node

## Status

Open.

## Found by

A review of the documents.

## Symptom

About 1,200 idle HTTP connections make a node refuse clients that have a token. Two tokens can also fill a shared
budget.

## Cause

`accept_connections` takes a connection's permit before its authentication.

## Fix

Not attempted. A full node could close its oldest unauthenticated connection for a new one. That needs a signal from
the HTTP and MQTT authentication, and must spare the devices that wait for a TLS handshake after a blackout.

## Cost

None.

## Test

`test_known_issue_a_token_holder_connects_beside_idle_connections` in `tests/regressions/test_client_limits.py`.
