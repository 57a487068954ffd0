# Running JavaScript and TypeScript

## Problem

A script must not hang or crash its node, or pass data to another run, and the node has 64 MiB.
QuickJS cannot interrupt some built-ins, and oxc's recursive parser overflows the stack on deeply
nested source. Both therefore run in a child process (commit a738708).

Timings are from an 8-core AMD EPYC VM shared with other builds, at a load average of about 22.
That inflates the JavaScript figures most, because each run crosses a thread and a process.

The sections up to "ARM" describe 0.2.0. "Restoring the heap" describes what replaced it.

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

## Restoring the heap

A hot TypeScript cell must take 2,000 messages/s on 0.2 of a core: 100 µs for everything. A run took
330 µs in 0.2.0, and 550 µs or more once the prelude had local time and the web globals (771a1bd).

### Roofline

Measured in C on the same VM:

| Step | Time |
| --- | --- |
| A round trip of 200 bytes over two pipes; over a Unix socket | 6.5 µs; 14 to 16 µs |
| Copying 256 KiB; 2 MiB | 3.0 µs; 62 µs |
| One write fault, with the `mprotect` calls that undo and renew the protection | 13 µs |
| `setitimer` | 0.27 µs |

A handler itself takes a few microseconds, so about 12 µs is the limit with a second process. Running
QuickJS inside the node would save the round trip, but a memory error in it could then corrupt
replicas or read the swarm key. That was not built.

### Design (2779648)

- **Image.** QuickJS allocates a script in its own mapping, which is then write-protected. A run allocates
  from a scratch region. A fault saves its page, which stays writable and is copied back after each run.
  Protecting the pages again after each run would cost 13 µs per page.
- **Transaction in the node.** The child buffers its changes and asks for the values that it lacks. The
  node sends a small state whole, and otherwise the keys that the method read last time. If a buffered
  call fails, the run is repeated with a round trip per call, only to get the error's line.
- **Inline.** The event loop waits for the child, for up to 2 ms. Then a worker continues the same run.
- **Affinity.** Both processes stay on one CPU during the wait.

### Gain of each change

`run_cost` with one change disabled by a temporary patch: CPU µs per run, one benchmark run each, at a
load average of 13 to 23. The first row was measured before and after the others.

| Variant | Same key | Key from payload | Range edit | 150 KB of code | 20 types | 20 types, 400/s |
| --- | --- | --- | --- | --- | --- | --- |
| All changes | 22, 30 | 32, 40 | 28, 37 | 22, 28 | 29, 30 | 206, 181 |
| Load the image for each run | 1,603 | 1,817 | 1,647 | 7,308 | 2,088 | 2,377 |
| Restore the whole image | 36 | 47 | 45 | 100 | 2,443 | 2,707 |
| Send the whole state | 179 | 182 | 78 | 237 | 286 | 544 |
| No prediction of keys | 38 | 39 | 51 | 40 | 59 | 166 |
| Always through a worker thread | 73 | 85 | 62 | 52 | 59 | 373 |
| No affinity | 25 | 43 | 40 | 31 | 29 | 179 |

Whole images double the memory, so 20 types no longer fitted in the cache, then 12 MiB, and each run
loaded one. The same happens now with more than about 38 small types in strict rotation.

Affinity gains little on this busy machine, but much under a quota of 2 ms per 10 ms. There, in two
alternating runs, the same key took 31 and 33 µs with it, and 35 and 64 µs without. A key from the payload
took 44 and 42 µs against 62 and 148 µs.

Three alternating runs of the previous commit and this one, median wall time in µs:

| Version | Same key | Key from payload | 150 KB of code | 20 types, 400/s |
| --- | --- | --- | --- | --- |
| 771a1bd | 1,022, 549, 698 | 978, 807, 746 | 6,134, 4,890, 5,423 | 1,418, 1,080, 1,024 |
| 2779648 | 21, 24, 26 | 31, 35, 37 | 21, 26, 26 | 159, 146, 185 |

### What remains, and what failed

- The goal of 15 µs is not met. In a profile of the first column, 57% of the time is in the kernel, and 7% in
  the child's copies.
- A run after a sleep costs six times as much. No function stands out in its profile, and copies take
  4%, which suggests cold caches; other builds ran between the runs. It was not measured on an idle machine.
- `SCHED_BATCH` was meant to save context switches, and doubled the time: 45 µs against 26 µs.
- A failed allocation inside a string conversion appeared as an ordinary exception, so the run was not
  repeated with the larger budget. The allocator now records each failure, which ends the attempt.
