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

## Questions for several machines

Written before the runs. The clock's writes need over 32 boards, and the shared machine is too busy for a comparison of CPU time.
What do A and C write now, does a message cost the same, and is B's burst of folds gone?
