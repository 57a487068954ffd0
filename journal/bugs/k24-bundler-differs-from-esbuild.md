# The bundler differed from esbuild in two ways

## Status

Fixed.

## Found by

The comparison in `journal/bundling.md`.

## Symptom

A named import from a CommonJS file kept its initial value, as in Node.js. An ES module that a CommonJS file
requires ran before that `require` call.

## Cause

Files stay separate ES modules. An adapter copies each CommonJS export to a constant, and `require` of an ES module
was a static import.

## Fix

The bundler follows each import through re-exports. If it ends at CommonJS, each use becomes a call that reads the
export. A namespace with such exports becomes a proxy. Setters on `module.exports` would have needed no rewriting,
but cannot observe the getters that compilers generate for re-exports.

A required module is linked when the script loads, and evaluated by `require`, also during a run. Loading it only
then is unsafe: after a circular `require`, QuickJS would link a module that it is evaluating.

## Cost

Stored deployments keep their behavior. A project with CommonJS or JSON imports gets a new bundle, so its next `apply` is a new
deployment. Code that relied on the initial value of an import must copy it. Each use of such an import is a function
call. A module that is first required inside a method runs again in each run. `require` throws if its module has
to run a top-level `await`, which esbuild and Node.js refuse too.

## Test

`commonjs_exports_are_live_through_every_form_of_import` and the five tests after it, in
`crates/javascript/tests/javascript/resolution.rs`. `test_a_named_import_from_commonjs_is_live` and
`test_a_required_module_runs_at_its_require_call` in `tests/regressions/test_scripts.py`.
