# The event loop and the UDP port

## Problem

A message costs a few microseconds of protocol work, and about as much for each system call and
thread wake-up. Five replicas multiply both. Separately, probes and votes must overtake other
traffic on a saturated 10 Mbit/s link, which works only while the queue is in the transport.

## The loop

One task takes a bounded batch from each input (storage events, datagrams, requests), and then
flushes once: one hand-over to the storage thread, one `sendmmsg` per 16 packets. Nothing waits for
a batch to fill, so batches grow with the load. Three details each avoid a system call or wake-up;
they were reasoned from the tokio and kernel interfaces, and not measured one by one:

- A partial `recvmmsg` batch clears the readiness flag, so no call ends in `EAGAIN`.
- The socket is registered for writability only while its buffer is full.
- The timer is moved only to an earlier time.

The runtime's inputs carry no timestamp: `start_batch` sets one for the whole batch.

Batching makes the cost per message fall with the rate. One run of `measure_overload`, release
profile, 5 nodes in one process on uncapped loopback, without HTTP, on an 8-core VM shared with other
builds (load average about 20). CPU time covers all nodes and the load generator.

| Messages per second | CPU per message |
| --- | --- |
| 1,000, including the creation of 1,000 cells | 858 µs |
| 10,000 | 113 µs |
| 28,000 (saturated) | 57 µs |

Idle after that load, each node with its 1,000 replicas used 4 to 5 ms of CPU and 35 thread wake-ups
per second. That is 4 to 5 cores for 1,000 nodes on one machine, and has not been profiled.

## Pausing an idle thread

At 400 messages/s a board gets about 4,000 packets a second, and nearly each one wakes it with cold
caches. Yet every write then waits 30 ms for a commit. So in 0.3.0, a node that runs out of work sleeps for an
eighth of its last commit's duration, at most 3 ms, if that is at least 1 ms and should collect two records.

One run each of `cellswarm-site` with 15 boards, 1,500 cells and 6,000 messages/s, on an 8-core VM shared with
builds of a lower priority:

| Design | CPU per message | Sent bytes | p50 |
| --- | --- | --- | --- |
| No pause | 479 µs | 738 | 29 ms |
| Always 3 ms, prototyped by a preloaded wrapper of `epoll_wait` | 343 µs | 672 | 34 ms |
| In proportion to the commit (chosen; this build also has the packed tables) | 379 µs | 693 | 32 ms |

Pausing always would slow a sequential client on an SSD sixfold, and add a timer wake-up to nearly every
packet at a site's usual load.

An earlier pause, for saturated links only, made the task wait on a timer. The kernel still woke the thread for
each datagram, and replies to clients were not merged. Both cases now sleep in tokio's `on_thread_park` hook.
With 3 ms, five saturated boards sent 0.71 packets per message, against 0.53 with the timer, which tokio rounds
up. That pause was therefore 5 ms, and is now 10 (batch-encoding.md). batched-wake-ups.md has the rule that replaced the eighth.

## CPU at low rates

With five nodes on an SSD, a message costs about 750 µs at 2,000/s and 55 µs at saturation. We expected to find
needless wake-ups. One node at 2,000/s, on an 8-core VM shared with other builds:

| Thread | Sleeps per second | CPU | System calls per cycle |
| --- | --- | --- | --- |
| Event loop | 2,100 | 225 ms/s, 66% in the kernel | `epoll_wait`, and at most one `recvmmsg`, `sendmmsg` and `futex` |
| Commit | 2,300 | 106 ms/s, nearly all in the kernel | `futex`, `pwrite`, `fdatasync` (sleeps for the write and the flush), and the wake-up |

The excerpt of the trace that we read had no call that found nothing to do, and no function in user space has 2% of the
thread's profile. The cost is the number of packets and syncs, each of which starts with cold caches.

**Deferring two of the four followers** (commit 6a29394, removed by the next) should have halved that number. While a cell's
commits took under 5 ms, the followers outside the first quorum got their `Accept`s in one batch per 5 ms. Three alternating runs
on a 32-core VM:

| | Before | Deferred |
| --- | --- | --- |
| `loopback/uniform`, µs per message at 2,000/s | 750, 791, 757 | 733, 735, 734 |
| at 4,000/s | 541, 547, 544 | 489, 516, 489 |
| at 16,000/s | 186, 191, 195 | 188, 193, 185 |
| `boards-5/uniform`, bytes per message at 4,000/s | 990, 969, 972 | 728, 745, 734 |
| HTTP, one connection, µs per call | 1,167; 1,130; 1,238 | 1,001; 917; 1,039 |
| HTTP, 16 connections, calls/s | 11,430; 11,237; 11,113 | 10,530; 10,551; 10,465 |

We had expected 35%. But every node is still in the first quorum of three hosts, and it wakes and syncs again as soon as it has any
work, so fewer packets mostly make its batches smaller. Only waiting reduces that rate. The wear budget does so once its burst is
spent, which takes about a minute at these rates.

## One socket is not enough

The first plan was one socket with a small `SO_SNDBUF`. But a packet that waits for an ARP reply
stays charged to its socket for 3 s, and a lost power strip means 25 neighbours that never reply.

Test: a network namespace with a veth interface. For 4 s, about every 4 ms, one 1,000-byte packet
goes to a live local receiver and one to the next of 25 unused addresses of the subnet. One run each.

| Design | Packets that reached the live receiver |
| --- | --- |
| One socket, `SO_SNDBUF` 16 KiB | 34 of 951 |
| One socket, `SO_SNDBUF` 208 KiB | 418 of 929 |
| Three sockets on one port, by reachability | 915 of 915 |

A large buffer only delays the blockage, and gives up priorities. So addresses that were heard from
in the last 5 s use the small primary socket. The first 6 packets to any other address use a second
socket, and later ones a third, so that dead addresses cannot crowd out first contact with idle
ones. The two secondary sockets drop a packet when full. The third socket's own gain was not measured.

The design relies on Linux delivering unicast datagrams to the last socket bound to a port. Every
cluster test fails if that changes.
