# A node that was cut off created cells on replaced boards

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A node was cut off while three cards were replaced. After the heal, 4 of 60 cells that it created were unavailable
for ever.

## Cause

The ingress chose the first replicas from its old member table, and the directory stored them unchecked. An entry
never changes.

## Fix

If any proposed replica is not alive for the directory's host, that host uses its own placement.

## Cost

None measured. A directory host whose own member table is stale could still do the same, but it has just won an
election among current replicas.

## Test

`an_ingress_that_missed_replacements_creates_a_cell_on_current_replicas` in
`crates/protocol/tests/scripted/register.rs`.
