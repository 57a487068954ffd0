# Commands before a feed's first read were lost

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

Commands were lost without a report after a SUBACK during their cell's outage, and when their route was added while the client was away.

## Cause

A feed without a stored position started at the present, which is whenever its first read succeeded.

## Fix

Each filter stores the time of its SUBSCRIBE, and each event route the time of its addition. A feed without a position starts at the later one.
It starts at the present only while its SUBACK waits for it, and restarts at the stored time if that SUBACK leaves because of an outage.
Such a read of one cell uses the clock checks of a pattern, since swarm time can lag after a restart of all nodes.

The catalog also remembers removed routes, so a route that is renamed, changed or added again keeps the waiting commands.
If a route no longer names the cell or pattern of a stored position, the session gets a gap.

## Cost

About 30 bytes for each stored filter, 150 for each event route, and up to 48 KiB of the catalog for removed routes.

## Test

`test_a_suback_during_an_outage_precedes_every_later_command` in `tests/regressions/test_delivery_faults.py`, and the tests of routes in `tests/mqtt/test_delivery.py`.
