# The search for cells that are off their target was slow

## Status

Fixed within a rate limit of 1,000 messages at once and one every 3 ms. Further cells still take turns.

## Found by

A review of the code. It was reproduced only in a scripted cluster.

## Symptom

The first replicas of 40 cells were gone, and their target had no record yet. Reads through a new node ended with
`unavailable` after 5 s, although all five replicas were alive.

## Cause

Only a broadcast finds such a cell. Its requests are suspended, and take turns at 50 messages a second.
In a swarm of over 20 nodes, most of those turns were also skipped at random.

## Fix

If the target lacks the record and no known member is alive, the node broadcasts at once, and skips no later turn.

## Cost

A node that requests such cells can use 2% of a 10 Mbit/s link for broadcasts.

## Test

`new_node_finds_many_cells_that_are_neither_on_their_first_replicas_nor_on_its_target` in
`crates/protocol/tests/scripted/repair.rs`.
