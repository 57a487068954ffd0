# Commands of a cell without a majority delayed a connection's other commands

## Status

Fixed, unless such commands fill the client's own window or four times the node's queue.

## Found by

A review of the delivery queue.

## Symptom

A gateway got no command of a healthy cell until another cell had its majority back.

## Cause

Commands that waited for a read of their cell filled the connection's queue, and a feed then skipped the commands of all its cells.

## Fix

After 3 s, such commands count only toward wider limits, which in MQTT 3.1.1 leave three more QoS 2 exchanges. A feed skips only the commands of the stalled cell.

## Cost

Other commands can still wait 3 s once.

## Test

`test_commands_of_a_cell_without_a_majority_delay_no_others` in `tests/regressions/test_delivery_faults.py`.
