# T5: a refused `decommission` emptied a node

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

`decommission A B` moved every replica off A, and was then refused for B.

## Cause

The command checked and emptied one node at a time.

## Fix

It checks the names, the statuses and the remaining count of the whole selection first. All nodes then leave placement together.

## Cost

One status request.

## Test

`refused_decommission_changes_no_node` in `crates/cellswarm/tests/http_api/maintenance.rs`.
