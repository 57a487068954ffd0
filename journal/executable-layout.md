# The executable in memory

## Problem

A board has 64 MiB, and a node of c4a88e2 kept 25 to 27 MiB of its executable and libraries mapped. Its heap then had room for 29 MiB before memory pressure.

## What was resident

From `/proc/PID/pagemap` of a board in target C. `.text` has 29.2 MiB.

| Part | Mapped, MiB |
| --- | --- |
| `.text` | 21.5 |
| `.rodata` | 1.7 |
| Relocations, which only the start reads | 1.0 |
| libc, libm and the testbed's library | 2.3 |

With a breakpoint at every function, the nodes and script processes of a site executed 9,737 of 44,912 functions, with 8.3 MiB. The kernel maps 64 KiB around each fault,
and nearly every block of a crate that the node uses has one of them. The command line's own crate has 6.8 MiB, and holds the node's futures between those of all commands.

## How the testbed charges it

It lowers a board's limit by the node's `RssFile`. That is unchanged, and errs in both directions:

- A real kernel evicts mapped pages that are not in use, so a real board was never as near to a kill as the testbed's. The node's monitor counts the same `RssFile`,
  however, so the memory pressure was real on any board until the kernel had evicted them.
- Code that only a script process runs is not charged: QuickJS and the TypeScript parser, about 1.7 MiB in the new order.
- A real kernel reads 128 KiB around a fault of a cold page, and some file systems cache a file in larger blocks. The order helps there too, but that was not measured.

## Options

One run each of `target-c.toml` on 12 boards for 60 s, with plain release builds of c4a88e2.

| Option | Mapped, MiB | Peak resident, MiB | Verdict |
| --- | --- | --- | --- |
| Before | 25.5 | 49.6 | |
| Unmap the read-only pages once, after the start | 21.7 | 46.2 | Chosen. It frees nothing that a kernel could not have evicted, but the monitor now gives that room to the heap. |
| **Also link the executed functions together** | **14.7** | **39.3** | Chosen |

These were computed from the link map, or not tried:

| Option | Verdict |
| --- | --- |
| lld's `--symbol-ordering-file` | The symbols' hashes depend on the target, the compiler and the features, and ARM builds use GNU ld. |
| A linker script with names without hashes | Each name matches all instances of a generic function: 18.3 MiB for 9.1 executed ones. |
| **The same, with the crate that instantiated each** | 13.5 MiB, of which a site maps 10.7. Chosen. |
| v0 symbols, which name the type arguments | More exact, but it needs `RUSTFLAGS`, which every user and script can replace. |
| Optimizing `control`, `api` and `server` for size | An estimated 1 MiB more. The direct path runs in `server`. Not built. |
| Packed relocations | They need glibc 2.36, and the unmapping frees the same. |

A pattern with a wildcard before the name made a link take 17 s with 1,600 names. With fixed prefixes, 5,000 take 5 to 7 s with either linker.

A crate of which three quarters are executed, such as `protocol`, is placed whole. Any other function that the list lacks stays with its crate, and costs 64 KiB if it runs.
The first workload is a site on the device path, so that its functions are not spread among those of backups and queries.

**The list ages faster than we guessed.** Some twenty commits later, 176 executed functions were missing from it, mostly because the compiler had inlined differently, and a node mapped 17.1 MiB instead of 14.5.
It cannot be worse than no list, with which that build mapped 21.9. So renew it before a release.

## CPU time

The question for a VM without other load: does the order cost CPU time? `target-b.toml` on 9 boards for 35 s, with the same objects linked both ways, and both sites side by side on one VM. µs per message:

| | First VM | Second VM |
| --- | --- | --- |
| The linker's order | 141.4; 146.0; 142.5 | 186.2; 197.4; 194.1 |
| The list | 142.8; 145.7; 141.9 | 186.8; 197.3; 187.8 |

It does not. Runs in turn had been useless for this: the first four pairs showed a loss of 2 to 6%, and the next two +15 and -11%.

## The profile-guided build

It mapped 20 to 22 MiB, at first with the plain build's list. Our guesses were section prefixes and the monitor's floor. A trace of that binary showed two other causes:

- **With a profile, the compiler inlines no rare call.** A site executed 1,116 functions outside the list. They had 0.27 MiB, and lay in 7.1 MiB of blocks.
- **Packages are linked by GNU ld,** which puts `.rodata` after `etext`. The unmapping ended at that symbol, also on ARM. It now follows the program headers. That part was not measured alone.

| Option | Blocks that the nodes and script processes of a site execute, MiB |
| --- | --- |
| The plain build's list | 20.6 |
| Also place every function that the profile covers | 416 executed functions have no count, in 4.3 MiB of blocks, and 4.4 MiB of other code join the list (computed) |
| Also place those with a count of 100 or more | 782 remain, in 6.4 MiB (computed) |
| **A list from a trace of that build** | **13.4** |

**Each later build lacked about 200 functions again,** in 3.3 to 3.7 MiB of blocks, also one with few changes of the code. Half of those that an earlier list had did not exist in the traced build,
because each training inlines differently. The others had not run in its trace. Two lists together lacked 53, for 0.2 MiB more. So a renewal now keeps the earlier names.

`target-c.toml` on 12 boards for 60 s, one run each on a busy machine:

| Build | List | Mapped, MiB | Peak resident, MiB |
| --- | --- | --- | --- |
| Plain, ccd7768 | Outdated | 17.7 | 43.3 |
| Profile-guided, ccd7768 | The same | 20.3 | 45.3 |
| Profile-guided, b37f41a | From one trace of an earlier build | 18.8 | 43.2 |
| The same objects | From three builds, itself included | **15.9** | 40.2 |
| Plain, with that code | From two builds, itself included | **15.3** | 39.7 |

Both are below the 16 MiB that the monitor assumes in any case. A build with a new profile will lie between the third and the fourth row; that was not measured.

## What remains

- An `armhf` build links with 12.5 of its 28.3 MiB of code in the list, and served a checked load under qemu. Its resident size was not measured.
- The command line's crate and `server` have 3.4 of the 13.5 MiB, most of it instances of generic functions that share a name with an executed one.
