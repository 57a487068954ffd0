# A minority became a majority after seven days

## Status

Fixed.

## Found by

An independent model tester of rooms, by reading.

## Symptom

After seven days without its uplink, a zone no longer counted as cut off. It then claimed every floating address, and unrouted
publishes filled their client's window again. So did the first boards to start after a site had been off for a week.

## Cause

A minority evicts nobody, but it deleted the expired records of members that were still in placement.

## Fix

Such a record is deleted only at a majority, or when a peer's digest shows that its table lacks exactly the expired records. Without the second rule,
a node that had missed the deletion of most members would stay a minority for good. A node adopts such records until its table first equals a peer's.

A first version also believed a peer that had just started. A wiped board learned the live members before the expired ones, and the whole zone then deleted those.

Rejected: renewing the records in the minority. At the heal, they would bring back members that the site has deleted.

## Cost

One pass over the members that are down, for each acknowledgement with another digest.

## Test

`minority_keeps_its_members_beyond_the_retention` and `returning_node_deletes_the_members_that_the_swarm_has_deleted` in the membership suite.
`heals_a_partition_that_outlasts_every_timeout` had required the bug. It now has a majority that deletes, and a minority that does not.
A second reader found that it no longer needed the deleted members' addresses, and added `heals_a_partition_whose_sides_have_deleted_each_other`.
