# The bundler differs from esbuild in two ways

## Status

Open.

## Found by

The comparison in `journal/bundling.md`.

## Symptom

A named import from a CommonJS file keeps its initial value, as in Node.js. An ES module that a CommonJS file
requires runs before that `require` call.

## Cause

Files stay separate ES modules. An adapter copies each CommonJS export to a constant, and `require` of an ES module
is a static import.

## Fix

None was attempted. The first needs each use of the import rewritten, also through re-exports. The second needs a
module to be evaluated during a run. Both would change the bundle of an unchanged project, whose next `apply` would
then be a new deployment.

## Cost

None.

## Test

`test_known_issue_a_named_import_from_commonjs_is_live` and
`test_known_issue_a_required_module_runs_at_its_require_call` in `tests/regressions/test_scripts.py`.
