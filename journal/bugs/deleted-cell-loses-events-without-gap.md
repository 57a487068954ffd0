# A resumed pattern got no gap for a deleted cell

## Status

Fixed for up to 32,768 matching deleted cells, if they are evenly spread over the nodes. A node lists at most 3 MiB of them, which on five nodes is less if the names exceed 62 bytes.

## Found by

An independent model tester of client histories.

## Symptom

A cell emitted an alarm and was deleted while a pattern subscriber was away. The subscriber got neither the alarm nor a gap.

## Cause

Listings omitted dormant cells.

## Fix

A dormant replica keeps the time at which it became dormant. A listing for a resumed pattern names those since its resume time, newest first, and the
pattern reads them. After a node's restart that time is unknown, so a pattern that resumes from before the restart reads all matching ones.

## Cost

Up to 5 bytes for each dormant replica. Each such read wakes its cell for some seconds.

## Test

`resumed_pattern_gets_the_gap_of_a_dormant_cell_and_wakes_no_older_one` in the scripted suite.
