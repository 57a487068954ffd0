# Slow calls to large cells stopped the other cells of their type

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

120 cells of 60 KiB on one host each had a call of 100 ms open. All of 21 trivial calls to five other cells of that type timed out.

## Cause

The runs that waited for the long worker filled the type's memory for pending runs, which the short worker shares. A quiet cell then competed with all others for each slot that became free.

## Fix

The engine remembers the methods of cells that keep needing the long worker. Their runs count toward that worker's limit from the start, and wait in their own flows,
so they take neither the memory nor the turns of a quiet cell. A first version counted them only after the short worker had tried them, and 1 to 84% of the quiet calls still failed.

Two types with slow timers could also fill the whole memory. Each limit of a type is now a share of the free memory.

In one run of the tester's script on a saturated machine, 130 of 130 quiet calls succeeded.

## Cost

A type has about 400 KiB of repeated slow calls waiting, which is 25 cells of 60 KiB, and less while other types are busy. A cell's first slow call still takes 25 ms of the short worker.

## Test

In the engine: `slow_calls_to_large_cells_leave_capacity_to_other_cells_of_their_type`, `repeated_slow_calls_leave_the_short_worker_to_a_quiet_cell` and
`slow_timers_of_two_types_leave_capacity_to_a_third`.
