# A pattern skipped events after a restore

## Status

Partly fixed. A checkpoint that the new swarm's time has reached, or is within 10 s of, is not recognized.

## Found by

An independent model tester of the operator's tools.

## Symptom

A backup was restored into boards whose clocks were an hour behind at `init`. A pattern that resumed with its old checkpoint missed events, without a gap.

## Cause

A checkpoint is a swarm time, and the new swarm's was lower.

## Fix

A restored swarm treats a checkpoint in its future as 0, which replays everything since the restore. A swarm that was never restored does not, because
its time can lag after an outage, and the replay would repeat doses.

Naming the generation in each checkpoint would be exact. It was not built, because the Rust client of 0.4.0 accepts only a number, and its checkpoints name none.

## Cost

Such a resumption reads the version of each directory cell.

## Test

`test_a_checkpoint_ahead_of_a_restored_swarm_resumes_at_the_restore` and `test_known_issue_a_near_checkpoint_resumes_at_the_restore` in `tests/regressions/test_stream_faults.py`.
