# An administrative write spent its whole timeout on a node without power

## Status

Fixed.

## Found by

Two independent model testers of the operator's tools.

## Symptom

`deploy` with two URLs failed after 60 s when the first node lost power during the request. After the first fix,
`token revoke` still did after its 10 s.

## Cause

The probe for silence counted only its own timeout, and a failed connection ends earlier. The first fix limited an
attempt to 15 s, which exceeds the default timeout.

## Fix

An attempt gets half of the timeout, but 5 to 15 s, and the client moves on a second after that. Moving on earlier
[lets a cut-off node commit over a later command](abandoned-deploy-undoes-rollback.md).

## Cost

A write that needs longer at the node is repeated once, with the remaining time. With a timeout of 6 s or less,
there is no time for a second node.

## Test

`moves_an_idempotent_write_from_an_unreachable_node_after_its_deadline` and
`repeats_a_write_within_its_timeout_but_after_the_deadline_of_its_first_attempt` in `crates/client/tests/retries`.
