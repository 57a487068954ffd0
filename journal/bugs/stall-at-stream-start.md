# A stall at the start of a stream delivered an expired "on"

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

The link stalled before the response of a resumed stream. An "on" with a lifetime of 1 s was delivered at the age of
2.7 s.

## Cause

The [stream's clock](t25-expired-event-in-client-buffer.md) began when the response arrived.

## Fix

The three clients count from the sending of the request, and the node from the start of the subscription. The
[probe](subscription-clock-drift.md) removes the time of a slow handshake.

## Cost

If the probe fails too, the time of the handshake counts toward expiries.

## Test

`tests/regressions/test_stream_start_stall.py`, and `a stall before the response counts toward the expiry` in
`clients/typescript/tests/client.test.js`.
