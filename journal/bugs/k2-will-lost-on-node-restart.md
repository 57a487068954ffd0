# A will that was accepted during an outage was lost in a restart

## Status

Fixed, unless the node's disk never returns.

## Found by

The authors, in journal/mqtt-publishers.md.

## Symptom

Ten clients connected while their records had no majority, and their node restarted. None of the wills ran.

## Cause

Until the claim commits, the will was only in memory.

## Fix

The node syncs such a will to the file `mqtt-wills.dat` before CONNACK, or refuses the connection. After a restart
it writes each entry to its record, unless that has a later connection, and a sweep runs the will. Refusing every
such CONNECT would have cut relays off from healthy cells.

## Cost

One file write, shared by concurrent clients, before such a CONNACK. Beyond 1 MiB of them, a node refuses clients
with a will.

## Test

`test_settles_wills_whose_node_restarts_during_an_outage` in `tests/regressions/test_mqtt_connection_faults.py`.
