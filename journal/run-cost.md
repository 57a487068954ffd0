# The cost of a TypeScript run

## Problem

A hot cell's host has 0.2 of a core, and needs 6,000 messages/s to clear the backlog of an outage within 5 s.
After [batching](run-batching.md), its script process alone took 25 to 28 µs per run in a profile. The target was
8 µs for both processes together, and a much cheaper single run on the device path. Neither is met.

## Measuring

The 8-core VMs are too noisy for small steps: one binary took 8.8 to 18.2 µs in three runs of `run_cost`.
Three methods gave usable figures.

- **Counts.** The script process replays its recorded input under `valgrind --tool=lackey`, with `SIGPROF` blocked.
  That gives the instructions and the distinct 64-byte lines of one exchange.
- **Ratios.** In the testbed, the script process's CPU time from `schedstat` is divided by the event loop's.
- **Pairs.** Each board switches between variants once a second, out of phase with the others. The sums by variant
  repeat within 0.5%.

## Where the time went

The profile is flat, and a run has two prices. On the device path, the script process took 15.6 ms per second for
400 runs and 17.9 for 720. So a run costs about 7 µs, and the first one after a pause about 95 µs more. These VMs lose
their caches in a pause of 8 ms, and a run executes about 70 KB of code once. Restoring 35 pages takes 2.4 µs with warm
caches, and 14 µs after a pause.

## Gains

One exchange with one reading, in the script process. Each row includes the earlier ones. Under valgrind, 10,000 to
12,000 of the instructions are copies.

| Change | Instructions | Lines of code touched |
| --- | --- | --- |
| Before (61f114d) | 64,000 | 1,264 |
| serde_json decodes; the encoder and payload checks use thin handles (34752d0) | 50,800 | 1,097 |
| Built-in functions and object shapes are in the image (05e3b87) | 47,100 | 1,085 |
| Short state keys are inline (252c8f9) | 46,500 | 1,080 |
| Methods, `get` and `put` bypass rquickjs; the payload and reply are not freed (5d0b865) | 41,500 | 1,018 |

A handler with a nested payload, an array, `Date.now()` and an event fell from 144,000 to 101,000.

- QuickJS's parser allocates a string for each key, calls `strtod`, and makes every number a float.
  It still parses what serde_json refuses, so results and error messages are those of `JSON.parse`.
- QuickJS allocates a built-in function when it is first read, and frees a shape with its last object. The restoration
  undid both, so every run created `Math.round` again. The compiler now lists the member names and the keys of object literals and
  payload types. They add about 25 KiB to an image.
- The node keeps the forecast's invocations in place, and has one transaction at a time instead of one per run. The heap is
  restored before a run, so that the copies load the caches. Neither gain could be separated from the noise.

`run_cost`, median µs per run in both processes, three alternating runs without LTO. It includes the benchmark's
own table updates.

| Workload | Before | After |
| --- | --- | --- |
| Readings, 32 per batch | 14.6, 14.9, 13.2 | 9.3, 9.2, 9.1 |
| A window of samples, 32 per batch | 23.6, 27.1, 27.0 | 16.9, 17.8, 17.3 |
| 32 readings after a pause of 8 ms | 26.7, 26.8, 24.4 | 17.3, 18.6, 17.9 |
| Single readings | 37.1, 29.6, 31.7 | 23.2, 21.3, 20.8 |
| A single reading after a pause | 247, 282, 312 | 234, 227, 253 |

On the device path at 400 messages/s per board, the script process fell from 0.186 to 0.143 of the event loop's CPU time
(one run each; only the first build had LTO, which overstates the gain).

## Staying on one CPU

Each exchange pinned the event loop to its CPU and released it again. Four variants in pairs (7ea5677), on 24 boards:
CPU ms per second of the node and its script process.

| Variant | 400 messages/s | 720 messages/s |
| --- | --- | --- |
| Pin for each exchange | 142.7 | 188.0 |
| Pin only if the reply is not there after the write | 140.7 | 187.0 |
| The same, after a `sched_yield` | 139.9 | 186.8 |
| Stay pinned | 136.7 | 182.9 |

Yielding was the best of the first three in the benchmark, with 71 to 129 µs against 183 to 208 after a pause, but not here.
A permanent pin had once been dismissed as noise. It would leave a node on a busy CPU for good, so the pin now lasts for
150 of each 170 ms. That saves 3.4% at 60 messages/s, 4.7% at 400 and 2.1% at 800. The price is a longer wait for the CPU,
where boards share one: 67 instead of 49 ms per second at 400 messages/s.

## What failed, and wrong guesses

- **Concentrating the image's free blocks** in one page per size (0fd2164) left 22 dirty pages at 22, and made 36 into 39.
  Reference counts dirty most pages, not allocations. QuickJS takes small blocks from its own arenas of 4 KiB, so our
  allocator cannot group the busy ones, and a bump allocator would see almost no calls. Both would need a fork of QuickJS.
- **Comparing before restoring** lost in every form. For 35 pages, warm and cold: `memcpy` 2.4 and 14 µs, 256-byte comparisons with
  AVX2 3.3 and 18, with SSE2 4.6 and 23, `memcmp` by page 3.3 and 22.
- **`-fno-semantic-interposition`** lets GCC inline QuickJS's exported functions. It saved 2 to 3% of the instructions and touched
  more code. `-O2` with it gained nothing.
- **Skipping the restoration** for a frozen heap was not built. Isolation would then rest on catching every way to
  mutate an object or a closure.
- **Shared memory** was not built. The pipes take about 2% of a hot host once its batches are large.

## What remains

With the host's own improvements, one run of a hot cell answered 4,990 of 6,000 messages/s. The script process had 27% of the
host's samples, about 9 µs per run: the handler with its host calls 12.6%, the restoration 5.9%, the payload 3.1%. The engine had
10% in the node, and the forecast 3.9%. That is about 14 µs against the target of 8, and no other part is above 3%.
