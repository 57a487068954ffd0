# A resumed pattern got no gap for events that `recover` discarded

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

A cell emitted an alarm while a pattern subscriber was away, and `recover` restarted it from an older copy. The subscriber got neither the alarm nor a gap.

## Cause

A pattern resumes from a time. The cell reported its new generation only if a surviving event was at or after that time.

## Fix

`recover` stores the start of the generation as the cell's last dropped event and log line, with the time of the recovery.

## Cost

A pattern that resumes from before a recovery gets a gap for each recovered cell, even if that lost no event.

## Test

`test_a_resumed_pattern_gets_a_gap_for_events_that_recover_discarded` in `tests/regressions/test_stream_faults.py`.
