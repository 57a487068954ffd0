# T4: `recover --destroyed` kept the nodes

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

If no cell had lost its majority, `recover --destroyed NODE --apply` succeeded, and the node could rejoin with its old data.

## Cause

The removal was a step of freezing a lost cell.

## Fix

Every applied recovery removes the nodes after its last shard, and the command names them.

## Cost

As `decommission` does, it refuses to leave fewer nodes than replicas.

## Test

`removes_destroyed_nodes_although_no_cell_is_lost` in `crates/cellswarm/tests/http_api/recovery.rs`.
