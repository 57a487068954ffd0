# A network outage restarted pending delays, and expired events

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

40 boards restarted strip by strip, and their switch later failed for 45 s. After the heal, all 30 events with an expiry of 12 hours had
expired, and 25 of 30 delays had lost their progress.

## Cause

An isolated node uses its own timeline after 33 s. At the heal, those 40 recent timelines displaced, from the table of 32, the one to
which the stored instants referred.

## Fix

A full table keeps 12 timelines whose owners have stopped. It prefers the latest former references: those that were in use after all
timelines that started before them. The stored fields show that, so no format changes.

Rejected: not counting the use of an isolated node. During a heal, each pair of nodes briefly shares a timeline, which also fills the table.

## Cost

Only 20 entries are left for other timelines. If a site has more than about 20 separate parts, or starts in that many, an expiry that
began in one of them during that time can end early. A stored expiry is never rebased, so it also ends early after 32 changes of the
reference, or after 12 changes and such an outage.

## Test

`network_outage_of_a_large_site_keeps_an_earlier_timeline` in the simulator's `clocks.rs`, and
`timelines_of_isolated_nodes_do_not_displace_the_latest_references`.
