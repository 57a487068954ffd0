# `apply` deployed a type before the new method that it sends to

## Status

Partly fixed. A cycle is refused or named in a warning before the first change. Computed names are still missed.

## Found by

An independent model tester of the operator's tools.

## Symptom

The sends between the two deployments failed with `unknown_method`, and were reported as failed.

## Cause

Types were deployed in the order of their names.

## Fix

A type follows each type whose name and new method are in its module. A cycle needs one catalog change for several
types, which the API lacks.

A tester of this fix showed that a module's own method of the same name counted as a send. Its definition no longer
counts. Another tester showed that mere substrings made a false cycle, in which the first type by name went first.

The evidence now has three ranks: consecutive arguments such as `"pump/a", "flush"`, both string literals anywhere, and substrings. Dependencies are
accepted from the strongest, unless they close a cycle. Those of a new type come last, because it has no cells that could send. If one of the first rank
remains, `apply` refuses the file. For a weaker one it warns, since a Wasm module has only substrings, and many are accidental.

No search can find a computed name, which may come from a payload.

## Cost

A file with a cycle needs two steps, or `--force`.

## Test

`test_apply_deploys_a_new_method_before_the_type_that_sends_to_it`, `test_apply_ranks_a_send_above_other_mentions`,
`test_apply_refuses_mutually_dependent_types`, `test_apply_starts_a_cycle_with_its_new_type` and
`test_known_issue_apply_misses_a_send_to_a_computed_name` in `tests/regressions/test_operations.py`.
