# Running JavaScript and TypeScript

## Problem

A script must not hang or crash its node, or pass data to another run, and the node has 64 MiB.
QuickJS cannot interrupt some built-ins, and oxc's recursive parser overflows the stack on deeply
nested source. Both therefore run in a child process (commit a738708).

Timings are from an 8-core AMD EPYC VM shared with other builds, at a load average of about 22.
That inflates the JavaScript figures most, because each run crosses a thread and a process.

## Isolation between runs

A function that parses a small JSON payload and formats a reply, called in-process from bytecode,
with teardown included:

| Option | Median | What survives a run |
| --- | --- | --- |
| Reuse the context | 1.5 µs | Globals, module variables, prototypes, pending jobs |
| New context in a shared runtime | 86 µs | The job queue, and garbage that counts against the next run's heap limit |
| New runtime (chosen) | 114 µs | Nothing |

Freezing the built-ins would not make reuse safe, because module variables and closures stay
mutable. One context per cell would let a handler see variables from a run that was never
committed. Neither was built. A new runtime costs 28 µs more than a new context and needs no
argument about shared state. The child creates the next runtime while it waits for a request, so
this cost limits throughput but adds no latency at a site's 33 messages per second and node.

## Limits

- **Time.** `setitimer(ITIMER_PROF)` makes the kernel end the child, even inside a built-in, so
  there is no interrupt handler. A wall-clock timeout would fail correct handlers on a paused or
  overloaded node, and the error would be stored as the message's outcome.
- **Restart.** The child is stateless: each request carries bytecode and state, so a killed child
  loses nothing. Compilation has its own short-lived process, whose exit returns oxc's memory.
- **Memory.** QuickJS limits the heap to 4 MiB on the short worker and 8 MiB on the long one.
  `RLIMIT_DATA` limits a child to 24 MiB, which bounds oxc. A compilation and both workers at their
  limits together could still exceed what a loaded node leaves free, so each child raises its
  `oom_score_adj` to be killed first, and the node retries once. [memory.md](memory.md) tests that case.

## Both engines

One run of `cargo bench -p cellswarm-javascript`: median (90th percentile) of 501 sequential runs.
The benchmark checks that both engines end with the same reply.

| Workload: median (p90) | Wasm | JavaScript |
| --- | --- | --- |
| add | 4.4 µs (5.6 µs) | 297.5 µs (401.5 µs) |
| add, 64 KiB of state in 1,024 keys | 4.5 µs (5.0 µs) | 588.2 µs (770.4 µs) |
| put a 1 KiB string | 28.2 µs (47.2 µs) | 214.2 µs (410.0 µs) |
| put a 64 KiB string | 468.6 µs (571.1 µs) | 1.8 ms (5.5 ms) |
| put 64 KiB of small objects | 3.6 ms (8.6 ms) | 9.6 ms (18.9 ms) |
| get 64 KiB of small objects | 42.6 µs (43.8 µs) | 5.8 ms (10.7 ms) |
| edit 16 bytes of a 64 KiB value | 6.1 µs (6.4 µs) | 472.1 µs (642.1 µs) |
| validate and compile the module | 10.1 ms (22.0 ms) | 10.8 ms (19.2 ms) |

JavaScript has a fixed cost of 200 to 300 µs; the difference between its `add` and its small `put`
is noise. Sending 64 KiB of state adds another 200 to 300 µs. Fetching keys on demand would replace
that with one round trip per key, and was not built. On large JSON inputs the ratio falls to 3 or
4, because QuickJS parses in native code while Wasm is interpreted.

## Wrong assumption

oxc 0.139 was selected as the last version that declares support for Rust 1.94, but its
transformer uses `if let` guards and needs 1.95.

## ARM

The script process builds for aarch64 and armv7 (GNU targets) with Debian's cross compilers. Under
qemu-user, both builds compiled and ran a TypeScript cell and stopped an infinite loop. rquickjs
ships no bindings for armv7 with musl, so that target would need its `bindgen` feature.
