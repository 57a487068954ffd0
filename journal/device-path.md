# Measuring the device path on a board's CPU

## Problem

Every figure of 0.2.0 used the Rust client, a Wasm cell and unlimited CPU. A farm has MQTT devices,
TypeScript cells and about a fifth of a server core per board.

## Decisions

**The quota** is a CPU cgroup of 2 ms per 10 ms. It covers script processes, and a busy loop verifies
it. The kernel forwards a packet through the emulated switch in its sender's time, so the quota also
pays for that. Steering that work to other cores would have made the receiving board's own network
stack free too, so we kept the pessimistic accounting.

**Devices resend nothing.** A QoS 1 publish has no message ID, so a resend could take effect twice and
the counters could not be checked. A publish on a failed connection is an error with an unknown outcome.
The testbed's network is routed, so it has no floating addresses; a device moves after 2.5 s of silence.

Child processes were first found through `/proc/PID/task/*/children`, which this kernel lacks. They now
come from the cgroup's process list.

## Measurements

36 boards with 167 cells and 30 devices each, on a 32-core VM; a strip of three fails after 10 s. Each
row is one run, and the three groups of rows had different VMs, so small differences mean nothing.

| Build | Offered per board | Answered per board, before the fault | Late | CPU per message | Packets | Worst failover |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 300 | 93 | 100% | 1,913 µs | 21.5 | 4.57 s |
| 26c466b: sessions, pushes, scheduler | 100 | 94 | 28% | 2,201 µs | 13.6 | 2.78 s |
| | 300 | 81 | 99% | 2,461 µs | 26.2 | 3.77 s |
| | 1,500 | 72 | 100% | 2,555 µs | 25.7 | 1.56 s |
| cc50791: heap images | 250 | 247 | 2.4% | 698 µs | 9.6 | 0.63 s |
| | 400 | 385 | 5.4% | 496 µs | 8.3 | 0.67 s |
| 9d5f78f: fewer retransmissions | 150 | 151 | 0.87% | 1,174 µs | 10.5 | 0.73 s |
| | 400 | 348 | 34% | 550 µs | 7.7 | 3.38 s |
| | 4,000 | 549 | 99% | 352 µs | 4.2 | 5.51 s |

The heap image is nearly all of the gain: script processes fell from 40% of the nodes' samples to 13%.
The kernel, mostly sending and forwarding packets, is now 45%. The 400/s row is worse at 9d5f78f than at
cc50791. That may be the VM or a regression; the two builds have not been run alternately.

## Open

- At a site's usual load, 1.5% of the messages are late with half of the quota free. The likely cause is TCP:
  with one publish a second on a connection, a lost publish or acknowledgement (2%) waits for the 200 ms
  retransmission timeout. At five publishes a second, 0.9% are late. The node could shorten only its own half.
- A message still takes 8 to 10 packets. Followers from among the host's neighbors are not built.
- One TypeScript cell of 64 KiB that was offered 2,000/s answered 1,927/s with 17% late, and 1,523/s after
  its host failed (cc50791).
- At ten times the capacity, the slowest of 504 cells first answered after 5.51 s; the p99 was 1.08 s.

No run used several machines, because one VM already shows these limits.
