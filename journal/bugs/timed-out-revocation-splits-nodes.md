# A revocation that timed out took effect on one node

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

After `token revoke` ended with an unknown outcome, `token list` through the same node omitted the token. The six
other nodes still accepted it 70 s later. A second `revoke` failed with `not_found`.

## Cause

A token's change commits its shard, and then the main shard, which lists that shard's revision. The node adopted the
first commit at once. The others follow only the main shard.

## Fix

The node adopts a token shard only after the second commit. A node that has fetched an unlisted revision from its cell
lists it, in the background and before it returns a list of tokens. A repeated `revoke` succeeds while the node's copy
has the token, and `not_found` names the unconfirmed nodes too. Creations and imports use the same code.

## Cost

An interrupted change can still take effect later, with the next change of its shard, but then on every node.

## Test

`test_nodes_agree_on_tokens_after_revocations_time_out` in `tests/regressions/test_operations.py`.
