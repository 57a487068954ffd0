# A dormant cell blocked the stop check after a partition

## Status

Fixed.

## Found by

An independent model tester of the core, as a lead.

## Symptom

For over 20 s after a heal, `/v1/stop-check` counted blocking cells in a healthy swarm.

## Cause

Two replicas of a deleted cell had missed its mark of dormancy, and ask for a host only every 30 s. Their verdict of
"no host" overrode that of the dormant replicas.

## Fix

Without a host, the replica with the latest value decides.

Another lead was not reproduced: a node in a minority permits no stop.

## Cost

None.

## Test

`cell_without_a_host_blocks_a_stop_unless_its_latest_value_is_dormant` in `crates/control/src/stop_check.rs`.
`test_stop_check_permits_no_stop_in_a_minority` in `tests/regressions/test_node_faults.py`.
