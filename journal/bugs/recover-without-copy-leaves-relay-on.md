# A relay stays on after `recover` restarts its cell without a copy

## Status

Fixed by [one cursor per device](../delivery-cursors.md). A batch of a higher generation sends the cell's pending fallbacks. The test is `test_recovery_without_a_copy_sends_the_fallback_of_a_relay`. The sections below describe 0.5.0.

## Found by

An independent model tester of the operator's tools.

## Symptom

All five replicas lost their disks during an "on" with an expiry of 600 s. A connected relay had no fallback 20 s after
`recover --apply`. `route drops` showed an `event_gap`.

## Cause

The cell restarts empty, so it has no value to expire. The relay's node holds the fallback, and presumably sends it only
at the original expiry.

## Fix

Not attempted. That node could send it when the generation rises.

## Cost

None.

## Test

`test_known_issue_recovery_without_a_copy_leaves_a_relay_on`.
