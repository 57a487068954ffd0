# Refused concurrent `decommission` commands left their nodes decommissioning

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

Four commands ran at once on seven nodes. All failed, one only at its timeout, and three or four nodes stayed out of the placement.

## Cause

Each command checked the remaining nodes before gossip showed the others' changes, and undid nothing after a later refusal.

## Fix

The command repeats its check every 2 s while replicas move. After a conflict, it gives its nodes their previous modes.

## Cost

All concurrent commands can be refused, although some would succeed in sequence. Replicas may move out and back.

## Test

`test_refused_concurrent_decommissions_return_their_nodes_to_service` in `tests/regressions/test_node_faults.py`.
