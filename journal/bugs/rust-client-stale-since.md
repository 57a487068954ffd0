# A Rust client could not call a cell whose version a restore had lowered

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

After `recover` and then `restore --keep-tokens`, each call of a running client timed out.

## Cause

The client only raised its cached version, so it repeated a `Cell-Since` above the cell's version. The Python and
TypeScript clients replace theirs.

## Fix

The version in `sequence_expired` replaces the cached one.

## Cost

None.

## Test

`renumbering_replaces_a_version_above_that_of_the_cell`.
