# K33: connections without a token fill a node

## Status

Fixed for connections that stay open. A continuous flood of connections or TLS handshakes still competes with other
clients.

## Found by

A review of the documents.

## Symptom

About 1,200 idle HTTP connections made a node refuse clients that have a token.

## Cause

`accept_connections` took a connection's slot and memory before its authentication, and never took them back.

## Fix

A node lists the connections that have presented no valid token. When a new connection lacks a slot or memory, it
waits until the oldest listed one is 1 s old, and closes it. If the 64 slots for refusals are also in use, it does
not wait.

Two exceptions keep devices from closing each other after a blackout: 16 listed connections always stay, and none is
closed while TLS handshakes wait for the node's CPU.

The first version let such connections keep all 32 MiB. Replacing them then fragmented the heap, and 4,000 added
45 MiB. From half of that memory on, only 512 now stay, and 4,000 add 22 MiB.

## Cost

On a full node, a client that takes over 1 s to present its token can be closed. So can an idle connection to
`/metrics`.

## Test

`tests/regressions/test_unauthenticated_connections.py`.
