# `apply` deployed a type before the new method that it sends to

## Status

Partly fixed. It is open for two types that send to each other's new methods, and for computed names.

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
counts. The search is textual, so other mentions can still mislead it.

## Cost

None.

## Test

`test_apply_deploys_a_new_method_before_the_type_that_sends_to_it`, and
`test_known_issue_apply_fails_a_send_between_mutually_dependent_types`.
