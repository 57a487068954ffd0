# T3: `recover` revived revoked tokens

## Status

Fixed.

## Found by

An independent model tester of the operator's tools. It found the cause in the code.

## Symptom

After `recover` from a stale replica, a node without a cached copy of the tokens accepted revoked ones.
The tester's script does not show it, but the test below does.

## Cause

`recover` wrote only the main shard back to its cell, and only from the answering node's copy. A node adopted a shard
from its cell even if it knew of a later revision.

## Fix

`recover` writes back every shard, from the newest copy on any survivor. Any other update that finds the cell behind a
known revision does the same first. Until then, a node refuses the stale entries with `unavailable`.

## Cost

One more call to each survivor, and 64 more reads, per recovery.

## Test

`writes_revocations_back_to_token_cells_that_restart_from_a_stale_replica` in `crates/cellswarm/tests/http_api/recovery.rs`.
