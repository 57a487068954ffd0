# K41: three limits of membership

## Status

Partly fixed: the second, while most members are alive.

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

No timeout avoids that. The survivors of a loss and the small side of a partition get the same messages, so either both evict or
neither does. Evicting only from the placement would let one cut-off power strip move all five replicas of its cells onto itself.
Only an operator knows the difference, and states it with `decommission --dead` or `recover --destroyed`.

A node that starts after it was replaced now exits, unless its successor is evicted or had the same address. It also yields to a
successor that starts later. Cards that were swapped by mistake can still return at once, in the successor's board or under another name.
An independent model tester showed that this kept an intact node from restoring a lost majority. Without a majority, it therefore
still takes the name, after 3 s. That includes an early start after a blackout, and a start on the small side of a partition. A successor that kept running
gets the name back at the heal (`running_successor_keeps_the_name_that_a_replaced_node_took_in_a_minority`).

A holder that is cut off cannot be told from a dead one, and a dead one must be replaceable without a command. So the duplicate
must be accepted. Votes name replica IDs and not nodes, so no answer is wrong.

## Cost

A replaced board at another address gets its name back only after the grace period.

## Test

`known_issue_lost_majority_is_never_evicted`, `tests/regressions/test_minority_eviction.py`, `replaced_node_leaves_the_name_to_its_stopped_successor`
and the `known_issue_` tests in
`crates/membership/tests/membership/identity.rs`.
