# A node that missed `time set` fired a cron timer twice, or early

## Status

Partly fixed. A new host can still fire a calendar timer by the previous time, if its clock exchange after a heal is lost or slow.

## Found by

An independent model tester of the core.

## Symptom

`time set` succeeded while a minority was cut off. At the heal, a node of that minority took over cells before its next clock exchange.
After a step of 5 hours forward, a dose fired a second time in 2 of 20 rounds. After 2 hours back, it fired early in 1 of 20.

## Cause

A cell stored the calendar's epoch only if a handler read the time. The new host took its own old time for a long step back, and
discarded the last firing. It learned the new time only in its next round, up to 2 s later.

## Fix

A cell with a cron timer stores each new epoch before its next firing. A host with an older epoch then waits up to 10 s for that one.
A node also exchanges clocks at once with a peer that reports a later catalog version, as each `time set` creates.

That exchange is a race against the fetch of the catalog, for which handlers wait. Making them wait for the exchange too was not attempted.
It would not help a cell whose majority is itself cut off, which cannot learn of the change, [as with a deployment](k20-previous-code.md).

## Cost

One clock exchange per node and catalog change, and about 20 bytes in such a cell.

## Test

`host_that_missed_a_time_setting_does_not_repeat_a_cron_timer` and `known_issue_host_that_missed_a_step_back_fires_a_cron_timer_early`
in `scripted/timers.rs`. No test fails without the immediate exchange.
