# Pacing checkpoints

## Problem

On 24 boards the device path held 400/s per board in runs of 22 s. A run of 60 s, in which two boards
joined, had 5.35% late messages and 4,271 refusals. The wrong guess was the movement of cells: none moved
when the lateness began, at 31 s. Every node had filled its 8 MiB log and started a checkpoint.

A checkpoint paused so that commits got half of the *device*, but a step read and applied up to 2 MiB of
small entries. On a board, that takes the CPU quota from the event loop. Up to 45% of the messages were late.

## Options

| Option | Verdict |
| --- | --- |
| A low thread priority | By reasoning: it orders threads on one core, but does not stop a thread from spending a shared quota. |
| Smaller steps | By reasoning: each has a sync. |
| A fixed share of time | By reasoning: a share that suits a board cannot keep up with a server's log. |
| Write the host's value from memory | Not built. Four of five replicas are followers, which have no value in memory. |
| Pause while ahead of the next log (chosen) | The checkpoint works in slices of 300 µs, 20 ms apart, and longer only as far as it must to finish when the next log is 80% full. |

Two thirds of the checkpoint thread's time were in the kernel, because it read each entry with its own
system call. It now reads the entries of many cells in one pass, within about 1 MiB of memory. The kernel's
share fell to a sixth, and the thread takes 3% of a node's time during a checkpoint.

## Result

Single runs of both changes together, on 24 boards and 8 cores of a 32-core VM, through a strip loss:

| Load per board | Duration | Late after the failover | Errors |
| --- | --- | --- | --- |
| Device path, 400/s | 90 s | 0.14% | 0 |
| Direct path, 667/s | 70 s | 0.00% | 0 |

The run with two joining boards then had 0.17% late messages and no error in 70 s.

A run at these rates must last over a minute, or it includes no whole checkpoint.
