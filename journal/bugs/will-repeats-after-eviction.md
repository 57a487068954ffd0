# A will ran again after its cell had evicted the connection

## Status

Fixed.

## Found by

The authors, from a tester's lead.

## Symptom

A will had run in one cell, and waited for a second one. After a restart of the nodes, it ran in the first cell again.

## Cause

A will stays in its record until all its cells and the record have answered, and each node that finds it repeats it. It had only the message ID of
its connection. A cell with 32 connections evicts those that are idle for 10 minutes, and any cell evicts beyond 8,192. The horizon of the eviction
did not refuse the repetition, which carries the current time.

## Fix

A will also has the message ID of a session, which no idle timeout evicts.

That ID carries a time that no earlier run can precede, so a cell that has evicted the session too refuses the repetition.
For the node that saw the connection end, that is the end. For a sweep, it is the start of the connection.

The disconnection time in the record was tried first, and the test failed in some runs. A node also runs a will while its record has no
majority. If that node then fails, a sweep stores its own, later time.

## Cost

A cell keeps one more sender for each client whose will it has run, within the limit of 8,192 sessions. Devices that choose a random client ID
for each connection can fill that limit, which takes about 0.5 MiB.

A will that has never run is refused, with a report, if a sweep runs it in a cell that has had over 8,192 sessions, 6,144 of them since its connection began.

## Test

`test_runs_a_will_once_in_a_cell_that_has_evicted_its_connection` in `tests/regressions/test_mqtt_publish_faults.py`. It evicts by count. With twelve wills, it failed in both runs of the earlier fix, and passed in all six of this one.
