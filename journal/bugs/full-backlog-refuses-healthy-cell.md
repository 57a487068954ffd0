# A backlog of cells without a majority made a healthy cell refuse calls

## Status

Fixed.

## Found by

`fault_29_calls_to_failed_hosts_leave_a_binary_connection_to_others`, on 8 cores with a load average of about 70. It failed 1 of 9 runs there.

## Symptom

While a flood waited for cells without a majority, 3 of 603 calls to healthy cells got an error.

## Cause

A cell counts as stalled after 300 ms without an answer, and its further calls then need room in the backlog, which the flood had filled.
The failed runs did not print their error codes, so this is the probable cause of those. The scripted test shows the refusal itself.

## Fix

While requests are suspended, a cell with a reachable majority may have 16 calls even if the backlog is full.

## Cost

The backlog can exceed its limit by 16 calls per such cell. The memory for requests still bounds it.

## Test

`backlog_of_cells_without_a_majority_does_not_refuse_calls_to_a_delayed_cell` (scripted).
