# `apply` deployed the caller of a new type too early

## Status

Fixed, for callers outside the cycle. [Others remain](apply-order-fails-sends.md).

## Found by

An independent model tester of the fixes.

## Symptom

`bed` sent to the new `mixer`, which formed a cycle with `valve`. `apply` deployed `bed` before `valve`, and sends of
`mixer` failed with `unknown_method`.

## Cause

The cycle was broken at the new type, because that has no cells. Its callers create them.

## Fix

Those callers inherit the dependency of the new type.

## Cost

None.

## Test

`test_apply_deploys_the_caller_of_a_new_type_after_its_cycle`.
