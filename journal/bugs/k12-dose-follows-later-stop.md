# A dose could follow a later stop on another topic

## Status

Fixed on one connection. If a connection ends before its record returns, the next one cannot know what the
first has sent. It then sends the dose, followed by the current values.

## Found by

An earlier independent check, and a model tester of client histories, who counted 287 such deliveries.

## Symptom

While a session's record had no majority, values passed the waiting commands of their cell, which arrived afterwards.

## Cause

Values must not depend on the record, and the order was kept only within a topic.

## Fix

A command that a value of its cell passes is cancelled, and reported as a gap. So that a failover costs no dose, the value first waits until the
record has been silent for 3 s, and at least 2 s. Sending the command without the record was rejected by reasoning: the next connection would send it again.

A broker behind a bridge completes its own QoS 2 exchange with each subscriber, so a QoS 1 message can still pass there.

## Cost

A record outage of over 3 s now loses the commands that a value of their cell follows, with a report. That value is up to 3 s late, instead of 1 s.

## Test

`test_a_record_outage_loses_no_value_and_reorders_no_command` in `tests/regressions/test_delivery_faults.py`, and `check_command_order` of the random fault test.
