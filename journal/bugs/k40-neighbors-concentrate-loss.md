# K40: neighbors make a random failure cost more cells at once

## Status

Open.

## Found by

The measurements of [neighbors.md](../neighbors.md).

## Symptom

With a random 5% of 300 boards down, the worst of 200 failures leaves 375 of 50,000 cells without a majority, against 71 without neighbors. The means are 39 and 48.
No data is lost, and a failure of any two strips still costs no cell its majority.

## Cause

A host's followers are among its six neighbors. Fewer sets of three boards therefore share a cell, and each such set shares many.

## Fix

None was attempted. Without neighbors a board has 271 peers instead of 6. On 24 boards that already made the device path miss its latency, and the change would move most replicas of every running site.

## Cost

None.

## Test

`known_issue_neighbors_raise_the_worst_loss_of_majorities` (membership).
