# One cell name with a Unicode noncharacter stopped all commands to a bridge

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

Mosquitto disconnected at a topic with U+FFFF, and its session sent that command again at each reconnection.

## Cause

Topics were checked only for wildcards and U+0000, but a receiver may also refuse control characters and noncharacters.

## Fix

Such an event is reported as `invalid_topic`, also if a session has already stored it.

## Cost

MQTT clients get no events of such a cell.

## Test

`test_reports_a_topic_with_a_noncharacter_instead_of_sending_it` in `tests/mqtt/test_delivery.py`.
