# A new or resumed pattern got commands from before its start

## Status

Fixed, for clocks that agree within 25 ms. After two outages of unknown length, the subscriber's node must have last used the command's timeline before the first.

## Found by

The [independent check](../independent-check.md).

## Symptom

A new pattern got a command that was acknowledged 7 ms before its request. An HTTP pattern that began while the
nodes that ran last were down got their earlier commands when it resumed.

## Cause

The first segment of a cell set the pattern's cursor, even if it was a delayed push or the listing of a deposed
host. Only the clocks then excluded earlier commands, and they cannot order events within their skew.
`Last-Event-ID` held only a swarm time, which lags after a staggered outage.

## Fix

A new pattern delivers and reads nothing until the listings have arrived. It starts in each cell at the highest
version that a node showed up to its listing. That needs no clock.

The `id` of a stream that begins while a majority's worth of nodes are down also holds its start on a timeline.
Other streams keep a plain number, because the Rust client of 0.4.0 parses it as one.

A cell whose host is silent at the start depends on the clocks, so it starts in the middle of the wait for that host, about
0.5 s from both the request and the confirmation. Any other start keeps [a margin](added-filter-gets-one-earlier-command.md) to both.

After a second outage of unknown length, neither the start nor the command has a bounded age. So a start also names the timeline
that the first outage ended, and a command on that timeline becomes a gap. Later commands are on other timelines, and arrive.

The Rust client's `checkpoint()` and `resume_pattern` keep the suffix. Its `cursor()` stays a number, for existing programs.

## Cost

While a node is silent but not yet reported down, a new pattern's current values wait for up to about 1.1 s, as its
confirmation already did. A new HTTP pattern is confirmed at least 50 ms after its request. The Rust client and `tail` of 0.4.0 fail on an `id` with a suffix.

## Test

`new_pattern_gets_no_earlier_one_shot_*_within_the_clock_skew` and `resumed_pattern_gets_no_earlier_one_shot_after_a_second_unmeasured_outage` in the scripted
suite's subscriptions.rs, and `test_a_pattern_that_began_in_an_outage_resumes_without_earlier_commands`.
