# Bundling imports

## Problem

A type had to be one file. Projects need shared files and npm packages, and `cellswarm test` needs
imports too. Payload checks and stacks must survive bundling, and TypeScript must need no toolchain.

| Option | Assessment |
| --- | --- |
| Run esbuild | It removes the annotations, so payload types and a source map would have to travel beside its output. It needs Node.js even for a project's own files. Its output for `import { z } from "zod"` is one file of 481 KB after minification, whose compilation on a node took 12 MiB. |
| An archive of the files, linked by QuickJS's module loader (chosen) | No renaming, so the semantics are those of ES modules. Own files keep their types and lines. The node holds one syntax tree at a time. Unused code is not removed, but esbuild could not remove zod's either. |

## Finding files

0.3.0 resolved imports with 90 hand-written lines, because `oxc_resolver` enables serde_json's
`preserve_order` in the whole binary. The guess that those lines covered what packages need was wrong.
They ignored tsconfig `paths`, `#imports`, `browser` maps and the key order of `exports`, so an import
could yield another module without an error.

0.4.0 uses `oxc_resolver`. A search for uses of `serde_json::Value` found none that hashes or compares
its text. The visible change is that keys keep their written order, where they were sorted: in the output
of `call`, in an object that a `--field` route selects, and in failure events. Listing the feature in the
workspace was tried and reverted, because the Rust SDK inherits it, and Wasm cells would have changed too.
The resolver runs only in the command line. Its effect on the size of a release binary was not measured.

## Comparison with esbuild

24 cells import 22 popular packages, and each computes one value. The reference is the output of
esbuild 0.28.2 (`--bundle --minify --format=esm`) in Node.js 20.

| Cells | 0.3.0 | 0.4.0 | Change that fixed them |
| --- | --- | --- | --- |
| lodash (three forms of import), lodash-es | Load error | Equal | A clock while packages load |
| immer | Load error | Equal | `process.env` is inlined |
| simple-statistics, semver, with `import * as` | `undefined` exports | Equal | Resolution and export names (not measured apart) |
| zod, date-fns, dayjs, uuid, ramda, decimal.js, big.js, eventemitter3, ms, valibot, papaparse, moment, js-yaml, xstate, crypto-js | Equal | Equal | |
| luxon | Error in the method: no `Intl` | The same | |
| mathjs | Refused: above 1 MiB | The same | |

**Export names of CommonJS.** An ES module declares its exports, and lodash computes them. The scan for
`exports.NAME` missed those, and a better lexer would too. For `import * as` and `export *`, the bundler
now runs the file in QuickJS, without I/O, and lists the keys. Other imports name what they need.

**The clock while loading.** The real time would give each node another heap. A constant for all
top-level code would make a project's `const start = Date.now()` silently 1970. So only the top-level
code of a package gets time 0 and a fixed random sequence, and the project's own still gets an error.

Unlike with esbuild, unused code stays. Two other differences [are fixed](bugs/k24-bundler-differs-from-esbuild.md).

## Finding a method's signature

0.3.0 followed the syntax of the default export, and silently skipped what it did not understand. More
cases (`Object.freeze`, factories) would never be complete, and an unknown spread can replace a known method.
The node already evaluates the module to list its methods, so it now asks QuickJS where each function
starts, and maps that position to the source. That costs a second transpilation of the files that hold
methods. Whatever is still not understood becomes the method's `payload_warning`. Refusing it would have
broken every JavaScript cell.

## Namespaces and class fields

oxc reports `export let` in a namespace only as a warning, which was dropped. It also misresolves a member
of another block of the same namespace, without any diagnostic. Refusing both was simpler, but nodes compile
stored deployments, so an upgrade would have stopped running types. References are qualified in the source
instead. The first version qualified them with the namespace's name, and had to refuse a file that shadowed
it. Each block now has a generated alias, so every new refusal is in the command line.

A bundle now records `useDefineForClassFields` for each file. A file that is uploaded by itself has no
tsconfig.json. If one of its initializers reads a parameter property, it gets `false`, the only value with
which tsc accepts it.
