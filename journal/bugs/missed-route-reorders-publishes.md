# A publish on a missed route ran after a later one

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A client of a cut-off node published `start` on a new route, and then `stop` on an old one. The cell ran `stop` and
then `start`.

## Cause

A publish that resolved again got a new sequence, behind those of later publishes.

## Fix

Later publishes whose calls were never submitted resolve again behind it. If one has already called the same cell, the
earlier call is dropped and reported as `superseded`. Holding all publishes behind an unrouted one would stop a
gateway in every outage of the catalog.

## Cost

Such a dropped publish is lost. MQTT 5 gets a failure code.

## Test

`test_does_not_run_a_publish_of_a_missed_route_after_a_later_one` and
`test_follows_a_route_that_was_replaced_while_its_node_was_unreachable` in
`tests/regressions/test_mqtt_publish_faults.py`.
