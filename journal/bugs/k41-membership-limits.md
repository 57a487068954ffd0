# K41: three limits of membership

## Status

Open.

## Found by

A review of [gossip](../gossip.md).

## Symptom

1. After the loss of half of the members, none was evicted, so no cell was repaired.
2. A replaced board takes its name back if it starts while its successor is down.
3. A duplicate name is accepted while its holder is cut off. After the heal, the node that started later exits.

## Cause

The grace period ran only with a majority. A name goes to any node whose probe of the holder fails.

## Fix

Eviction after six grace periods without a majority was built, and undone. An independent model tester showed that the
small side of a long partition then counted as a majority: it kept its MQTT clients, and took every floating address.

Refusing a replaced replica ID was rejected by reasoning: an operator who has swapped three cards by mistake must be able to
put them back. A holder that is cut off cannot be told from a dead one, and a dead one is replaced without a command.
Votes name replica IDs and not nodes, so neither case gives a wrong answer.

## Cost

None.

## Test

`known_issue_lost_majority_is_never_evicted`, `tests/regressions/test_minority_eviction.py`, and the two `known_issue_` tests in
`crates/membership/tests/membership/identity.rs`.
