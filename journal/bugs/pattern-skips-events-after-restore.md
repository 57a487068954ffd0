# A pattern skipped events after a restore

## Status

Fixed, except for checkpoints that release 0.4.0 has issued, which name no swarm.

## Found by

An independent model tester of the operator's tools.

## Symptom

A backup was restored into boards whose clocks were an hour behind at `init`. A pattern that resumed with its old checkpoint missed events, without a gap.

## Cause

A checkpoint is a swarm time, and the new swarm's was lower.

## Fix

A checkpoint's number holds a 19-bit tag of its swarm above the 44 bits of its time. A suffix was not possible, because the Rust client
stores a cursor as a `u64`. A checkpoint with another tag counts as 0: the subscriber gets a gap for each cell with restored events, and everything since the restore.

Without a tag, or if two tags are equal (1 in 524,287), a restored swarm still recognizes a checkpoint that is over 10 s in its future.
That was the first fix, which failed once the new swarm's time had reached the checkpoint. A swarm that was never restored does not apply
that rule, because its time can lag after an outage, and the replay would repeat doses.

## Cost

A checkpoint has up to 19 digits instead of 13, so it no longer fits a JavaScript number. The libraries for TypeScript and Python keep it as text.

## Test

`test_a_checkpoint_ahead_of_a_restored_swarm_resumes_at_the_restore` and `test_a_near_checkpoint_resumes_at_the_restore` in `tests/regressions/test_stream_faults.py`.
