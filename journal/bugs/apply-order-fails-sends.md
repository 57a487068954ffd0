# `apply` deployed a type before the new method that it sends to

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

The sends between the two deployments failed with `unknown_method`, and were reported as failed.

## Cause

Types were deployed in the order of their names.

## Fix

`apply` stages each module with its own request, and then deploys all types and canaries in one catalog change. A send carries the catalog's
revision, so its destination runs the new code too. A staged module is an entry of the catalog, which keeps it from being collected.

Three earlier fixes searched the modules for names, and each failed a tester's case:

1. A type followed each type whose name and new method were in its module. A module's own method of that name counted as a send.
2. Without the definitions, mere substrings made a false cycle, in which the first type by name went first.
3. Three ranks of evidence ordered the types, and a certain cycle was refused. No search finds a computed name, and canaries were never ordered.

Two other forms of one change were rejected on paper. One request with all modules would have to spread 200 of them within one timeout.
A receipt that the client carries between the requests would let it claim that a module is durable.

## Cost

One further catalog change per `apply`. An interrupted one leaves up to two staged modules per type, until a staging an hour later.

## Test

`test_apply_deploys_types_that_send_to_each_other`, `test_interrupted_apply_deploys_all_types_or_none` and
`test_one_refused_deployment_prevents_the_others` in `tests/regressions/test_operations.py`. They replace the six tests of the order.
