# Commands from before a SUBSCRIBE or a route were delivered

## Status

Fixed, for filters and routes that this release has stored.

## Found by

An independent model tester of MQTT.

## Symptom

Old doses arrived when a session resumed after adding a filter, added a filter while its record had no majority, or got a second route to one cell.

## Cause

Filters of one cell or pattern share a position. A filter's own start was only in memory, and a route had none, so both counted as time 0.

## Fix

A command is delivered only if its filter and its route both existed when it was emitted; see [the stored starts](t16-commands-lost-before-first-read.md).
The timelines decide that, and swarm time where their bounds overlap. A filter that is sent again before the record is loaded takes the stored start when the record loads.

## Cost

A SUBSCRIBE with a new filter always waits for a read. A filter of its own SUBSCRIBE takes about 30 bytes more memory.

## Test

`test_resumes_an_added_filter_without_earlier_commands` and `test_starts_the_commands_of_a_route_when_it_is_added` in `tests/mqtt/test_delivery.py`;
`test_filters_keep_their_starts_while_session_records_have_no_majority` in `tests/regressions/test_delivery_faults.py`.
