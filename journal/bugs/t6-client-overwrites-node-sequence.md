# A client could overwrite a node's sequence

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

A token for a few cells used a node's replica ID as its binary sender, with sequences near 2^64. That node then
answered 503 to every call without an ID of other cells, also after the revocation and a restart.

## Cause

The ingress recognized its own IDs by the sender alone, and raised its sequence to the highest one in an error.

## Fix

Only `SenderKind::Node`, which no client can select, marks an assigned ID. When a cell knows a later sequence of the node,
the node continues as a new random sender instead of jumping. No number from a cell enters its counter, and a cell that
0.4.0 left with a sequence near 2^64 is usable again.

## Cost

After each restart, one call without an ID to such a cell gets `unavailable`.

## Test

`client_with_the_sender_id_of_a_node_does_not_change_its_sequences` and
`node_recovers_from_a_cell_that_knows_its_highest_possible_sequence` in `scripted/deduplication.rs`.
