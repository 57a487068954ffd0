# K30: two cells with a majority gave no answer during a partition

## Status

Not reproduced.

## Found by

The [independent check](../independent-check.md), in two runs.

## Symptom

Two cells got no answer until the heal. They had their majority on the side that the clients rarely chose.

## Cause

Unknown. The history of those runs was not kept. A request through the other side must fail, so the clients may never have asked a node that could answer.

## Fix

None. In the simulator, 15 nodes were split in 24 ways, with 3 to 6 on the smaller side. Each of 25 cells was then called through every node, at the start of the partition and 6 s later.
Every call through a node on the side of its cell's majority was acknowledged within 5 s. That covers neither the client protocols nor a partition that outlasts the grace period.

## Cost

None.

## Test

`cell_answers_through_every_node_on_the_side_of_its_majority` (simulator) runs four of those seeds. It passes, so it does not show the bug.
