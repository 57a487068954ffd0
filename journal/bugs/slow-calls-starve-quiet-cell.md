# Slow calls to large cells stopped the other cells of their type

## Status

Partly fixed.

## Found by

An independent model tester of the core.

## Symptom

120 cells of 60 KiB on one host each had a call of 100 ms open. All of 21 trivial calls to five other cells of that type timed out.

## Cause

The runs that waited for the long worker filled the type's memory for pending runs, which the short worker shares. A quiet cell then competed with all others for each slot that became free.

## Fix

Calls may use only half of that memory for the long worker. Further slow ones are refused, at once if that method of that cell is known to be slow.

That is not enough. In five runs of the tester's script, 14 of 44, 6 of 38, 32 of 50, 77 of 78 and 41 of 56 quiet calls succeeded, and most others were refused. The machines were saturated by other tests,
so those runs do not separate this bug from a lack of CPU time. By reading, each slow call still takes 25 ms of the short worker, where a quiet cell has no priority over a cell that has not run yet.

## Cost

A type has at most 384 KiB of slow calls waiting, which is about 24 cells of 60 KiB.

## Test

`slow_calls_to_large_cells_leave_capacity_to_other_cells_of_their_type` (engine) covers the memory. The remaining refusals have no test.
