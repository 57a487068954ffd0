# A full outbox holds back a periodic timer, or a device's later publishes

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A periodic timer that reports to a cell without a majority stops after 3,072 sends, with its pump in the last state.
With 1,024 waiting sends, a reading that would add one waits, and so does the same device's later `stop` to that
cell.

## Cause

The fixes of K6 and K9. Release 0.4.0 dropped the send, or the acknowledged reading, and went on.

## Fix

A bounded outbox cannot keep every send of a timer that runs through an outage of any length. So a timer or a publish
waits only while its destination completes sends. After 5 s without one, a timer commits, and each excess send fails with
`send_failed`, `onError` and an error record. A publish first has a reserve of 512 sends. Beyond it, it fails as a whole
with `outbox_full`, which `route drops`, `errors` and MQTT 5 report.

Two more waits had no end. Failed callbacks refused timers and publishes; their sends now wait in the outbox. A timer
that outruns a live destination left a publish no capacity; that publish now fails after 10 s.

Letting `stop` pass the waiting reading was rejected, because a client's publishes take effect in order.

## Cost

When the outbox fills within the first 5 s of an outage, or its cell changes its host, the wait lasts up to 6 s. An MQTT 3.1.1
device is not told of the failure.

## Test

`tests/regressions/test_full_outbox.py`. In `scripted/sends.rs`:
`stalled_destination_holds_back_no_timer_and_each_excess_send_is_reported`,
`publish_waits_for_a_draining_outbox_and_fails_for_a_stalled_one`,
`timer_that_outruns_its_destination_loses_no_send_and_blocks_no_publish` and `failed_callbacks_hold_back_no_timer`.
