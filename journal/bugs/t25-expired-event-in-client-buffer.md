# T25: a client delivered an expired event from its buffers

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

A program that was busy for 5 s got an "on" that had expired after 0.5 s, with its whole lifetime still ahead.

## Cause

Only the node checked the expiry, when it wrote to the socket.

## Fix

Each chunk of a stream starts with a comment that holds the node's elapsed time. The three clients compare it with
their own clock, subtract the difference from the lifetime, and turn an expired event into its fallback. The
reference is the fastest delivery so far, which may move later by 0.05% of the elapsed time, so that clock drift
does not add up.

Reconnecting whenever an event has waited was rejected on paper: a pattern stream replays 20 s each time, which can
livelock. Later fixes cover a [slewed clock](subscription-clock-drift.md) and a
[stall before the first chunk](stall-at-stream-start.md).

## Cost

About 10 bytes per chunk. The
dashboard reads continuously, and does not use the comment.

## Test

`time_in_buffers_counts_toward_the_expiry` in `crates/cellswarm/tests/commands/subscriptions.rs`, and the tests of
that name in `clients/python/tests/test_client.py` and `clients/typescript/tests/client.test.js`.
`measures_a_stall_but_not_the_drift_of_a_day` in `crates/client/src/event_source.rs`.
