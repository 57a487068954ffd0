# Commands lost their resend although no value waited

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

A dose was [sent without its record](resumption-cancels-queued-commands.md). Later the device's link went silent, and 4 commands of another cell were lost, with a report.

## Cause

The connection bypassed its record until that returned.

## Fix

A command that bypasses the record keeps its QoS and its resend, because the delivery log of its cell stores the exchange.
The first fix only ended the bypass once the connection was idle.

## Cost

That of the delivery log.

## Test

`test_an_exchange_that_the_record_lacks_continues_on_the_next_connection` and
`test_commands_wait_for_the_record_again_once_no_value_waits` in `tests/regressions/test_resumption_cancels_commands.py`.
