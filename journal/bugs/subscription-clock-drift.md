# A slewed clock made a client treat fresh events as expired

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

With a clock that ran 8% fast, as chrony allows during a large correction, every "on" of 600 ms arrived as its
fallback after 8 s.

## Cause

The [fix of T25](t25-expired-event-in-client-buffer.md) counted all drift above 0.05% as time in buffers, until the
stream reconnected.

## Fix

One-way timestamps cannot tell drift from a growing queue; a round trip can. When the measured delay exceeds 50 ms,
each of the three clients reads the node's time from `/healthz`, at most twice a second. That time was read after
the request was sent, so the correction never hides a real delay. A failed probe corrects nothing.

Rejected on paper: a higher allowance for drift hides a slow link's queue; `CLOCK_MONOTONIC_RAW` is not available to
JavaScript; and a reconnection makes a pattern replay 20 s.

## Cost

A late subscriber makes up to two requests a second. If its node has failed, each holds back the buffered events for
0.5 s. During a slew of 8%, an event can still expire about 50 ms early.

## Test

`tests/regressions/test_subscription_clock_drift.py`, `a fast local clock does not count toward the expiry` in
`clients/typescript/tests/client.test.js`, and `probe_removes_drift_but_no_time_in_buffers` in
`crates/client/src/event_source.rs`.
