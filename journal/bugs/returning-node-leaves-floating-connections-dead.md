# A returning node left the connections of a failed holder dead

## Status

Fixed.

## Found by

An independent model tester of the connectors.

## Symptom

The holder of a floating address failed within 0.9 s before the preferred node took it back. A relay got no reset,
and so no OFF, until its own keep-alive.

## Cause

Only the new holder sent tickle ACKs, from the lists of its predecessors, and the preferred node has none.

## Fix

A standby that sees the address held, and a former holder silent, tickles that holder's connections.

## Cost

In an ordinary failover the other standbys now send the tickles too.

## Test

`tickles_the_connections_of_a_holder_that_fails_as_the_preferred_node_returns` in
`crates/floating/tests/election.rs`.
