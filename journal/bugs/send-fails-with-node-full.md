# A send failed with `node_full` although another attempt could deliver it

## Status

Fixed.

## Found by

An independent model tester of cells, by reading the code.

## Symptom

A send to a new cell on a full node ended with `onError`. An earlier host's attempt could still create the cell and run the send.

## Cause

The source took the refusal of one attempt as the send's outcome.

## Fix

The send is retried, as for an unavailable destination.

## Cost

Such a send stays in the outbox until the node has memory.

## Test

`send_waits_for_a_destination_whose_node_is_full` in `scripted/sends.rs`.
