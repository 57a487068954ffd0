# A former time source moved the swarm's calendar time

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

The only time source was stopped and replaced. It returned with a clock 30 days ahead. Every node stepped forward,
and all timers due in a week fired.

## Cause

The node counted votes with its stored settings, in which it was a majority, and its peers adopted the resulting
anchor.

## Fix

The clocks' exchange carries newer settings. After a start, a pause, or a time with at most half of the members, a
node follows time sources only once it has the settings of a majority of the members, or of a peer that has.

Rejected on paper: stamping the anchor with the revision of the sources protects the peers, but the node's own
estimate would stay ahead, and its cells' timers would fire.

## Cost

Time sources verify the time after a blackout only once more than half of the members run.

## Test

`tests/regressions/test_time_sources.py`.
