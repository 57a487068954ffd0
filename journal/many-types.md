# Many cell types on one board

## Problem

Each loaded script had its own QuickJS runtime: an image of about 330 KB, and 100 KB of saved pages. The cache of 14 MiB held 30 of them.
With more, nearly every call loaded one, for 2 ms. In `scenarios/many-types.toml` (200 types, 150 messages/s per board), b65e81f answered
every message late, and lost most of the rate.

The registry had a second limit. It charged 6 KiB per method for predicted keys, so 200 types with ten methods would have been compiled again and again.
A script now has one bound of 16 KiB.

## Options

The figures are from the benchmark `run_cost` with the `quick` profile, on a loaded machine: CPU µs per run, and the script process's memory without its executable.

| Design | 4 types in turn | 20 | 200 | Memory for 200 |
| --- | --- | --- | --- | --- |
| A runtime per type (b65e81f) | 22 to 27 | 26 to 35 | 2,100 to 2,500 | 14.9 MB, full |
| Each type builds its own runtime at the same address, and keeps the difference from a reference | 20 | 39 to 53 | 65 | 19.9 MB |
| One runtime evaluates the prelude, and each type continues from it | 30 to 32 | 31 to 33 | 40 to 55 | 6.1 MB |
| **Four such runtimes** | 22 | 25 | 31 to 41 | 8.4 MB |

- **Equal allocations do not give equal bytes.** The second design needed no change outside the heap, which was its appeal. But QuickJS draws random hash seeds
  for each runtime, so 36 KB differed before any script was loaded. Compiling the expression that grows its tables left another 25 KB of garbage.
  That is now a function of the prelude, and small scripts skip it.
- **One runtime** made every site with two types pay about 5 µs for each switch, and 35 to 60 µs if one type was large. So the first four types get a runtime each,
  and a large script puts its own objects into its own region.
- Compressing evicted images was not built: restoring one costs about 100 page faults.

A difference is an exclusive or, so one function applies and reverts it. It is written through a second mapping of the arena, because a write through the
protected one would make its page dirty, and every later run would restore that page. The alias counts twice in the resident size, which adds 0.4 MB per runtime.

A type's values are never destroyed, so loading must not create a native function. `require` of an ES module had one per module, and now shares one.

## Result

One run each of `many-types.toml` with the `quick` profile, whose executable takes more memory than a release's:

| Code | Late | Peak memory |
| --- | --- | --- |
| b65e81f | 100% | |
| The second design | 0.37% | 59.5 MiB |
| The chosen one | 0.38% | 49.9 MiB |

## What remains

A node compiles a type at its first call, in a new process: about 8 ms of CPU, or 40 ms on a board. So a restarted board that hosts all 200 types needs about 8 s
to compile them, and their first calls are late. Keeping the compiler's process during such a burst should save over half of that. Large types still take
their whole heap, so three types with zod fill the cache.
