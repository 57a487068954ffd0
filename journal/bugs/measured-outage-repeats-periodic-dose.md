# A periodic timer fires again when the length of an outage becomes known

## Status

Partly fixed. Open while a periodic timer of the same cell with a longer period has not fired since the outage.

## Found by

An independent model tester of the fixes.

## Symptom

Boards returned from a blackout at different times. A timer with a period of 20 s fired twice within 0.3 s.

## Cause

A period keeps its start on the timeline from before the outage. When the outage is measured, the timer returns to its original
schedule, and fires once for the times that it has missed.

## Fix

When a timer with the cell's longest period fires after an outage of unknown length, all of the cell's periods move to the current timeline.
The measurement then changes none of them.

For the rest, three requirements conflict. The longer period must count the outage, or a daily dose is hours late. The two timers must
[keep their phase](blackout-shifts-periodic-timers.md), so the shorter one must shift with it. And the shorter one must not fire early.
Moving each timer at its own firing, as 0.4.0 did, changes the phase for good. Shifting the shorter one and skipping its firing leaves a
valve open, if the longer timer is `on` and the shorter one is `off`. One early firing, for a time that was really missed, does the least harm.

## Cost

The cell's other periodic timers then do not count the outage either. Each is late by less than its period, as if the outage had never been measured.

## Test

`measured_outage_does_not_shorten_a_period_that_began_after_it` and `known_issue_measured_outage_shortens_a_period_beside_a_longer_one`
in `scripted/timers.rs`.
