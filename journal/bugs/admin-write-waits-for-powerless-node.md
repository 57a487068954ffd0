# An administrative write spent its whole timeout on a node without power

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

`deploy` with two URLs failed after 60 s when the first node lost power during the request.

## Cause

The probe for silence counted only its own timeout, and a failed connection ends earlier.

## Fix

Until a node has answered, an attempt's deadline is 15 s, and the client moves on a second after it. Moving on at
the first failed probe, as the tester also warned, would let a node that is only cut off commit its copy over a
later command.

## Cost

Such a command takes 16 s. One that needs over 15 s at the node is repeated once, with the remaining time.

## Test

`moves_an_idempotent_write_from_an_unreachable_node_after_its_deadline` in `crates/client/tests/retries`.
