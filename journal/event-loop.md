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
