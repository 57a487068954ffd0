# K41: three limits of membership

## Status

Partly fixed: the first symptom is. The other two are open.

## Found by

A review of [gossip](../gossip.md).

## Symptom

1. After the loss of half of the members, none was evicted, so no cell was repaired.
2. A replaced board takes its name back if it starts while its successor is down.
3. A duplicate name is accepted while its holder is cut off. After the heal, the node that started later exits.

## Cause

The grace period ran only with a majority. A name goes to any node whose probe of the holder fails.

## Fix

A node with a live peer evicts after six grace periods even without a majority. The smaller side of a partition keeps
sending discovery beacons after that.

Refusing a replaced replica ID was rejected by reasoning: an operator who has swapped three cards by mistake must be able to
put them back. A holder that is cut off cannot be told from a dead one, and a dead one is replaced without a command.
Votes name replica IDs and not nodes, so neither case gives a wrong answer.

## Cost

In a partition of over an hour, the smaller side also moves the replicas of its cells.

## Test

`evicts_a_lost_majority_after_six_grace_periods`, and the two `known_issue_` tests in
`crates/membership/tests/membership/identity.rs`.
