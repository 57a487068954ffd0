# Running Wasm handlers

## Problem

The goal is 70 µs of CPU per message for the whole cluster. The first engine (commit 6fd01f5)
created a wasmi instance for each run and took 14 to 16 µs for `kv add`, a fifth of that budget.
Handlers also share one thread with the protocol, so a long run would delay every cell on the node.

All timings are from release builds on an 8-core AMD EPYC VM shared with other builds, at load
averages of 12 to 23. The same binary varied by up to 1.6 times between runs.

## Cost of a short run

`kv add`, including the creation of the invocation and the application of its write. Each figure is
the median of 301 batches of 50 runs; the variants were timed alternately, twice.

| Variant | Time (µs) | Fuel |
| --- | --- | --- |
| New instance per run, Rust's default allocator (6fd01f5) | 15.6, 14.2 | 26,900 |
| Only the SDK's allocator added | 13.9, 13.1 | 10,600 |
| Only instance reset added | 37.5, 23.7 | 26,900 |
| Both | 4.3, 2.7 | 10,600 |
| Both, and the result formatted once for state and reply (chosen, 482fd4e) | 2.7, 2.6 | 9,600 |
| Chosen variant with 17 pages of memory, as Rust's default 1 MiB stack needs | 19.2, 12.5 | 10,200 |

- **Reset alone gains nothing.** The default allocator calls `memory.grow` at its first allocation, and
  Wasm memory cannot shrink, so every run discarded its instance and also paid for a new snapshot.
  The loss in the table came from the snapshot's bytewise search for initial data: searching in
  256-byte blocks took that case from 38.9 and 28.0 µs to 13.8 and 19.0 µs. Modules built without
  the SDK's allocator, and runs that outgrow the first page, still need a new instance each time.
- **The allocator** starts in the unused part of the first page. It saves 1 to 2 µs by itself; its
  main effect is to make the reset possible.
- **The reset** rewrites all of linear memory and every mutable global. A trap leaves the stack
  pointer, an unexported global, at an arbitrary value, so the engine rewrites the export section
  to reach all globals. A module that can modify a table or drop a segment is never reused.
- **Stack size** matters because the reset is linear in the memory size. With a 32 KiB stack, the
  stack, data and heap of a short run fit in one page, the smallest memory that Wasm has.
- **Leaner JSON** saved 9% of the fuel, but the time difference is within the noise. Payloads are
  borrowed and values stay unparsed text. A hand-written parser for `kv` was not built: it could
  save only part of the remaining 2.6 µs (4.8 µs in the slowest run of the final code),
  and would make the benchmark type unlike users' types.

Ranged writes keep large values out of the guest. A 16-byte edit of a 64 KiB value takes 6 µs, with
one copy of the value on the host; rewriting the value in the guest takes 180 µs.

## Fuel is a coarse measure of time

The first limit, 500 million, assumed one unit per executed instruction. Measured rates were 1.7
units per nanosecond in a tight loop but 4 to 5 in `serde_json`, because wasmi charges for a whole
block on entry, including the branches that it skips.

As a result `cas` on a 256 KiB value ran out of fuel. The first comparison (6fd01f5) parsed each
level again with `serde_json`, and still failed with a limit of 1 billion. The replacement converts
each text to a canonical form in one pass and passed at that limit. It is no cheaper on an object
with 29,000 fields (843 million against 730 million), so the default limit is 2 billion for margin.

## Long runs

A run starts inline with 2 million fuel, which is 0.4 to 1.2 ms at those rates. If it exhausts
that, it restarts on a worker with 50 million, and then on a second worker with the full limit.

- Resuming instead of restarting would avoid the repeated work, but each suspended run would hold
  its linear memory while it waits. Restarting holds only the invocation. Resumption was not built.
- With one worker, a compilation (5 to 10 ms for `kv`) or a 3 ms run would wait behind infinite
  loops of about a second each. The second worker and round-robin among types prevent that.
- A per-run slice does not bound a batch of runs that each stay just below it. A token bucket
  therefore limits runs above 200,000 fuel to about a quarter of the event loop.

The budgets are in fuel, so they last proportionally longer on a slower CPU. They have not been
timed on a real board.
