# T30: `call --all --resume` called cells that the first run did not cover

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

A cell that was created after a failed run was dosed by its resumption.

## Cause

The resumed run listed the cells again.

## Fix

The progress file starts with the run's cell list, as one line, and a resumed run calls only the listed cells that
still exist. This also lets a run resume whose version reads all failed.

## Cost

The file holds each name once more.

## Test

`a_resumed_run_skips_cells_that_were_created_later` in `crates/cellswarm/tests/commands/many_cells.rs`.
