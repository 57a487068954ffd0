# An interrupted restore started pumps whose timers could not fire

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

After Ctrl-C during "Starting timers", 208 of 300 pumps stayed on, and calls were refused until the restore was run
again. If only the last response was lost, running it again said "restore into a new swarm".

## Cause

The command resumed the cells one by one, and nothing else resumed them. A suspended cell runs incoming sends, but
none of its timers. The catalog kept no trace of a finished restore.

## Fix

One catalog change now ends the imports, after the directory's generation is raised and before any cell is resumed.
From then on the first live member resumes every cell and admits calls, with or without the command; the next member
joins after 20 s. A cell without a majority is retried, and does not keep calls out. The record stays until the
command has reported the result, so another run imports nothing and reports it.

An incoming send also resumes its destination, so a timer that it sets does not wait for that cell's turn.

## Cost

One more catalog change. The nodes read every cell once, unless the command finishes first.

## Test

`test_nodes_finish_a_restore_that_stops_after_its_imports` and
`test_restore_finishes_after_a_blackout_that_follows_its_imports` in `tests/regressions/test_operations.py`.
`send_to_a_suspended_cell_starts_the_timers_that_it_sets` in `crates/protocol/tests/scripted/backup.rs`.
