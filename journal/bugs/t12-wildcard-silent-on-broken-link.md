# A wildcard subscriber got nothing while one link was broken

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

With only the link between a subscriber's node and a cell's host broken, the filter `cmnd/#` got no OFF, no fallback and no disconnection.

## Cause

Only subscriptions to one cell polled their cell while its host's link was unresponsive. A pattern was told that it was
unavailable, which an MQTT connection ignored unless its node was isolated.

## Fix

The frames of an unresponsive link to a live peer also go through a random third node for 10 s, and are answered the same way.
Polling the pattern's known cells was rejected by reasoning: it misses the cells that the unreachable host has never listed.

An MQTT connection whose pattern stays unavailable for 5 s nevertheless sends its fallbacks and disconnects.

## Cost

While the link is broken, an event is about 0.6 s late once in 10 s, when the link tries its direct path alone.

## Test

`events_of_a_pattern_are_relayed_around_a_broken_link_to_the_host` and `new_pattern_finds_the_cells_of_a_host_behind_a_broken_link`
in `crates/protocol/tests/scripted/subscriptions.rs`, and `tests/regressions/test_delivery_faults.py`.
