# Bundling imports

## Problem

A type had to be one file. Projects need shared files and npm packages, and `cellswarm test` needs
imports too. Payload checks and stacks must survive bundling, and TypeScript must need no toolchain.

| Option | Assessment |
| --- | --- |
| Run esbuild | It removes the annotations, so payload types and a source map would have to travel beside its output. It needs Node.js even for a project's own files. Its output for `import { z } from "zod"` is one file of 481 KB after minification, whose compilation on a node took 12 MiB. |
| An archive of the files, linked by QuickJS's module loader (chosen) | No renaming, so the semantics are those of ES modules. Own files keep their types and lines. The node holds one syntax tree at a time. Unused code is not removed, but esbuild could not remove zod's either. |

`oxc_resolver` was the candidate for finding files. It enables serde_json's `preserve_order`, which would
change the order of JSON objects in the whole binary. The rules that packages need take 90 lines.
Not implemented: `paths` of tsconfig.json, `#imports`, and the object form of a package's `browser` field.
