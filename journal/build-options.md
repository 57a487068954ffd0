# Link-time optimization and mimalloc on capped boards

## Problem

The device path and a hot cell's host are limited by a board's CPU quota, and glibc's allocator had 8 to 13% of that host's profile.
Earlier trials of these options ([speed-candidates.md](speed-candidates.md), [memory.md](memory.md)) ran without a quota.
Another allocator may cost about 2 MiB of resident memory, and must keep the script process's `RLIMIT_DATA` effective.

## mimalloc

mimalloc reserves an arena of 1 GiB, and `RLIMIT_DATA` counts mappings, so the script process has to stay on glibc's allocator. Commit 856c19d has a global allocator
that sends blocks up to a given size to mimalloc 3.7, in the node process only and without huge pages.

It was applied to 42d3000 and run four times on a 32-core VM with its `scripts/compare-builds run`. Each variant ran a site of 24 boards for 20 s on its own 6 cores,
all at the same time, and the cores rotated between runs.

| Device path, 400/s per board | CPU per message in each run, µs | Mean change | Mean resident MiB |
| --- | --- | --- | --- |
| **glibc** | 252; 263; 274; 265 | | 32.3 to 32.4 |
| mimalloc up to 256 bytes | 242; 255; 261; 248 | -4.6% | 34.5 |
| mimalloc up to 1 KiB | 237; 250; 260; 249 | -5.5% | 35.0 to 35.1 |
| mimalloc for every size | 236; 245; 264; 248 | -5.8% | 41.2 to 42.0 |

With every variant, 0.07 to 0.14% of the messages were late.

| Hot cell, 4,000/s offered | Answers/s in each run | Mean change | Peak resident MiB |
| --- | --- | --- | --- |
| **glibc** | 3,036; 2,569; 2,396; 2,821 | | 34.4 to 35.6 |
| mimalloc up to 256 bytes | 2,832; 2,944; 2,371; 2,763 | +1% | 36.7 to 37.8 |
| mimalloc up to 1 KiB | 2,834; 2,756; 2,490; 3,021 | +3% | 38.3 to 39.8 |
| mimalloc for every size | 3,180; 2,843; 2,742; 2,870 | +8% | 45.4 to 47.5 |

The guess that the hot cell would gain most was not confirmed: its changes are smaller than the spread between runs.

## Fat LTO and one codegen unit

A clean release build of the node and the testbed takes 99 s on that VM. Beside it, at a lower priority, thin LTO with `codegen-units = 1` had not finished after 270 s.
Four builds on 8 cores each, one of them with fat LTO and one codegen unit, had not all finished after 11 minutes.
So neither option was timed on boards. On loopback, the two together had saved 3.5%, which was within the noise.

## Decision

Nothing changes, and the next commit removes the experiment. The only variant near the memory limit saves 5% of the CPU at a load that is held without it.
It needs a C library and 80 lines with `unsafe` code. Its return of freed memory and its build for 32-bit ARM were not tested.
One codegen unit would make a new user wait much longer for the first `cargo run --release`.
[hot-cell-capacity.md](hot-cell-capacity.md#the-allocator) later tried mimalloc for small blocks again, and removed it for its memory.
