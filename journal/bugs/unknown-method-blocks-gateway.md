# An unknown method blocked its connection while the catalog had no majority

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

After one publish with a misspelt method, a gateway's `stop` to a healthy cell did not run.

## Cause

The quorum read that confirms an unknown type or method was part of the resolution, which no publish may overtake.

## Fix

The resolution uses the node's own catalog. Only the acknowledgement waits for the read, as for an unrouted publish.

## Cost

Each such publish takes a catalog read, where a result was cached for 5 s.

## Test

`test_runs_publishes_after_an_unknown_method_while_the_catalog_is_unavailable` in
`tests/regressions/test_mqtt_publish_faults.py`.
