# Values that enter and leave a script

## Problem

In 0.2.0, `state.put("x", NaN)` committed `null`, and a `Map` committed `{}`. Annotations were removed
unchecked, so a misspelt field reset a total, and the text `"nan"` was concatenated to a sum.

## Values that leave

| Option | Assessment |
| --- | --- |
| `JSON.stringify` with a replacer | One interpreted call per value, and it sees an invalid `Date` only as `null`. Not built. |
| A check in JavaScript, then `JSON.stringify` | Two traversals; a getter can return another value the second time; private fields are invisible. Not built. |
| One native traversal that checks and encodes (chosen) | QuickJS's class ID identifies every built-in type, so there is no list to keep complete. A test compares the output with `JSON.stringify`. |

A field that is `undefined` and a valid `Date` still pass. Reading the field gives `undefined` again, the
ISO string keeps the whole time, and programs for 0.2.0 commonly use both.

In the Rust SDK, serde_json writes a NaN through its formatter's `write_null`. So the encoder only
records that it wrote a `null`, and searches the value in that case. serde_json's `json!` converts the
NaN before the SDK sees it, so the SDK has its own macro.

## Payloads

The compiler converts each annotation to a small tree, and the script process checks the parsed value
against it in Rust. Checking the text in the node would parse each payload twice, and could disagree with
QuickJS on duplicate keys or `1e999`. Generating JavaScript would add interpreted code to each run.

The rule is that a value which TypeScript accepts must pass. That needed four special cases: `{}`
accepts primitives, a branded `number & { brand: "ph" }` is a number, a type parameter hides an alias of
the same name, and an optional payload accepts `null`, which is how the Rust client encodes `()`.

## Local time

`getHours()` in UTC beside `cell.getLocalTime()` in the site's zone would switch lights at the wrong hour
without an error. So the local methods of `Date` use the site's zone. Setting `TZ` in the script process
would depend on each board's zone files, so the prelude shifts times by the bundled database's offset.

## Log lines of reads

Storing them made each such read a replicated write. A buffer on the host would have no fencing tokens
for `tail` to resume from. They go to the node's log, at a limited rate.
