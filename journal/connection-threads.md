# Several cores on a gateway

## Problem

One thread runs the protocol and every client connection, so one ingress served about 30,000 HTTP calls a second while
other cores were idle. That thread's profile, with 256 connections: the kernel 44%, mostly TCP; allocation 17%; hyper and
`http` 12%; the protocol 8%; tokio 7%; axum 3%; the handler 3%. A call needs one `recvfrom` and one `writev`. A route that
bypasses axum could gain only a few percent, so we moved connections to other threads instead.

## Design

Commit 71de247 served every connection after the first 16 on a second tokio runtime, and 55d7f3a made one thread the default.
The first connections stayed, because a call on another thread needs two more wake-ups. Adopting a catalog needed a new lock.

## Measurements

`scripts/time-paths BINARY http`: `kv add` with 256 connections to one of five nodes, on a 32-core VM. CPU is that of all
nodes, and memory that of the ingress.

The first result was good. It is from one run, because the VM's host was busy during the other two.

| With a malloc arena per thread | No thread | 1 thread | 2 threads |
| --- | --- | --- | --- |
| 8 cores, calls/s | 30,049 | 43,824 | 47,224 |
| CPU per call; memory | 99 µs; 28 MiB | 118 µs; 27 MiB | 114 µs; 31 MiB |
| 8 cores, 64 connections to each node | 66,122 | 61,440 | 50,546 |
| 4 cores, shared with the client | 27,659 | | 20,747 |
| CPU per call on those 4 cores | 92 µs | | 132 µs |

But a node now has one arena, because several each grew to the size of the value cache. The threads then share its lock:

| With one arena, three runs | No thread | 1 thread | 2 threads |
| --- | --- | --- | --- |
| 8 cores, calls/s | 42,491; 30,487; 32,856 | 40,173; 28,813; 30,112 | |
| CPU per call, µs | 81, 102, 98 | 119, 170, 159 | |
| 32 cores, calls/s | 32,672; 32,650; 30,470 | 38,955; 39,985; 34,829 | 32,212; 33,482; 36,645 |

Other allocators return a part of the gain, for memory that a board lacks. These are medians of three runs on tmpfs, where
no thread gave 38,100/s in 25 MiB. None changed the CPU per message of `loopback/uniform` by more than the noise.

| One thread, 8 cores | Calls/s | MiB |
| --- | --- | --- |
| One arena | 31,500 | 25 |
| glibc's thread cache with 64 entries per size; with 512 | 34,100; 45,400 | 26; 29, and later 41 |
| mimalloc for allocations of up to 1 KiB; for all | 40,800; 43,900 | 28; 34 |

Disabling glibc's fast bins, whose consolidation had 2% of the profile, gained nothing either.

## Decision

Commit ce2be2f removes the threads. They gained 19% on a machine with 32 cores and nothing on 8, for 60% more CPU. One ingress already
serves three times a site's load, and clients that use all five nodes get twice that without any thread.
