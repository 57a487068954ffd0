# The test of unread events took a third of its timeout

## Status

Fixed.

## Found by

The project's own test runs.

## Symptom

`charges_the_unread_events_of_streams_to_their_token` took 20 s of its 60 alone, and timed out under load.

## Cause

A stream is charged only once its socket is full. The kernel sizes a send buffer by the segment size, which is 64
KiB on loopback, so each slow reader first took megabytes. The test moved 1.1 GB.

## Fix

The readers announce segments of 536 bytes. The test then moved 185 MB, and took 10 s instead of 29 on a busy
machine. Its events, assertions and timeouts are unchanged.

## Cost

None.

## Test

The test itself.
