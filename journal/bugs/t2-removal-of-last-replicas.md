# T2, K19: cells without a live replica were invisible

## Status

Fixed.

## Found by

An independent model tester of the operator's tools. K19 was a documented limit.

## Symptom

`decommission --dead` removed nodes that held every replica of a cell. The stop check, `status` and `doctor` did not
count that cell.

## Cause

All of them asked only the live members for their records.

## Fix

`find_missing_cells` compares the live members' records with their copies of the directory, and needs no quorum. A stop
check of a node that is down counts every cell without a live majority as blocking. `status` adds the cells without a live
replica to `unavailable`. It sets `is_partial` if a node or a part of the directory could not be read.

## Cost

The search moves about 20 bytes per cell through the answering node. `status` runs it only if a whole replica set can be
absent, and repeats a search that found nothing only when the live members change. `decommission --dead` also refuses
for a cell that lost its majority on other nodes.

## Test

`cell_without_a_live_replica_is_unavailable_and_blocks_a_removal` in `crates/cellswarm/tests/http_api/maintenance.rs`.
