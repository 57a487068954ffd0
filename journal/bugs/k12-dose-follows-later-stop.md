# A dose could follow a later stop on another topic

## Status

Fixed by [one cursor per device](../delivery-cursors.md). A value now waits until its cell has committed the end of each earlier command. Only pending fallbacks pass. The test is `test_no_command_follows_a_later_value_after_a_double_failure`. The sections below describe 0.5.0.

## Found by

An earlier independent check, and a model tester of client histories, who counted 287 such deliveries.

## Symptom

While a session's record had no majority, values passed the waiting commands of their cell, which arrived afterwards.

## Cause

Values must not depend on the record, and the order was kept only within a topic. Only the connection's memory showed that a value had passed a command.

## Fix

The connection sends the command first, with the [delivery log](resumption-cancels-queued-commands.md) of its cell in place of the record. If it cannot, the value
passes after a timeout, and the command is cancelled and reported as a gap. The connection first stores a *floor* in the cell, which later connections read before
they send a command. If that write fails too, the value goes out without it: withholding it would leave a relay on, and no majority remains that could store the decision.

The first fix cancelled after 2 s, which [lost doses](resumption-cancels-queued-commands.md).

A broker behind a bridge completes its own QoS 2 exchange with each subscriber, so a QoS 1 message can still pass there.

## Cost

That of the delivery log.

## Test

`test_no_command_follows_a_later_value_of_an_earlier_connection` and `test_a_record_outage_loses_no_value_and_reorders_no_command` in `tests/regressions`,
and `check_command_order` of the random fault test.
