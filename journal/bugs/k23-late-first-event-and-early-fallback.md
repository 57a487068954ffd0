# A first event was late, and a fallback early

## Status

Fixed.

## Found by

The [independent check](../independent-check.md), and reasoning.

## Symptom

The first event of a cell that did not exist yet came late, which shortened a dose. A node that lacked an event's
timeline sent its fallback instead of the event.

## Cause

The first report predates pushed subscriptions. Its symptom had returned: a registration at a node that is not the
host may wait, as it does after a heal, but a cell that does not exist has no host. A node treats an age without an
upper bound as expired, even if it only lacks a timeline that the host has.

## Fix

The registrations of a cell without a host leave at once. An event with an expiry whose age the node cannot bound is
read from its cell. If the host still serves it, the read is repeated for up to 3 s, until the clock exchange has
brought the timeline. After that the event counts as expired, which is the safe side.

## Cost

A mass subscription to absent cells sends more frames. In the second case, the cell's later events also wait for up
to 3 s.

## Test

`first_event_of_an_absent_cell_is_not_delayed_after_a_heal` and
`event_with_an_expiry_waits_a_limited_time_for_its_timeline` in the scripted suite.
