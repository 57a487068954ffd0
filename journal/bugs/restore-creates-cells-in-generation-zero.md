# Cells that restored timers created had old fencing tokens

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

500 of 500 cells that restored timers created were in generation 0, so a fencing subscriber dropped their events.

## Cause

`restore` resumed timers and sends before it raised the directory's generation.

## Fix

The generation is raised before any timer or send resumes. Raising it at the start would also work for
new cells, but an import tells subscribers to read again only if it raises the cell's generation. The floating
addresses now come last, after the routes and tokens.

## Cost

One more write to each directory cell.

## Test

`test_a_cell_that_a_restored_timer_creates_has_the_new_generation` in `tests/regressions/test_creation.py`.
