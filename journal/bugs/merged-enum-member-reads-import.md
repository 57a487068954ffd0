# A member of a merged enum read a CommonJS import of the same name

## Status

Fixed.

## Found by

An independent model tester of the fix for [live imports](k24-bundler-differs-from-esbuild.md), which caused it. No release has it.

## Symptom

With an import `n`, `enum E { n = 5 } enum E { B = n + 1 }` computed `B` from the import.

## Cause

oxc's scopes do not include the members of an enum's earlier block, so the bundler rewrote `n` as a use of the import.

## Fix

Inside an enum, the bundler leaves the names of its members unchanged.

## Cost

None.

## Test

`member_of_a_merged_declaration_shadows_a_commonjs_import` in `crates/javascript/tests/javascript/resolution.rs`.
