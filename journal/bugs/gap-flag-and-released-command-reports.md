# A gap flag could be lost, and a released command was reported as undelivered

## Status

Fixed.

## Found by

An independent model tester of MQTT, by reading the code.

## Symptom

A client that missed the value with `cell-event-gap` never saw the flag. A command whose PUBCOMP was lost could be reported as `expired` or `superseded`, although it had run.

## Cause

The stored gap was deleted when the flag was sent. A resumed exchange did not distinguish a PUBREL that may have been sent.

## Fix

The gap stays until the flagged delivery is acknowledged, and the next connection also flags the commands that it resends. Such a command is reported as `unconfirmed`.

## Cost

None.

## Test

`test_repeats_the_gap_flag_of_a_value_that_was_not_acknowledged`, `test_flags_a_resent_command_after_a_gap_of_an_earlier_connection` and `test_reports_a_cancelled_command_as_unconfirmed_after_its_pubrel` in `tests/mqtt/test_delivery.py`.
