# A periodic timer fires again when the length of an outage becomes known

## Status

Open.

## Found by

An independent model tester of the fixes.

## Symptom

Boards returned from a blackout at different times. A timer with a period of 20 s fired twice within 0.3 s.

## Cause

A period keeps its start on the timeline from before the outage. When the outage is measured, the timer returns to its original
schedule, and fires once for the times that it has missed.

## Fix

Not attempted. All periods of a cell could move to the new timeline at the first firing, which [keeps their phases](blackout-shifts-periodic-timers.md).
A long period would then miss the measurement because a short one has fired.

## Cost

None.

## Test

`known_issue_measured_outage_shortens_a_period_that_began_after_it` in `scripted/timers.rs`.
