# The path of a publish, and the cost of an idle board

## Problem

A repeated publish passes a task, two channels and several allocations, and we had guessed that a direct path would save 12%. At the usual load, a message costs four times as much as at 400/s per board.

Shares of the samples in the nodes and their script processes, from one `perf record` of 7 s each on the site testbed, with a plain release build on a loaded VM:

| % | 24 boards at 400/s: 233 µs, 3.6 packets | 60 boards at 33/s: 986 µs, 10.5 packets |
| --- | --- | --- |
| `sendmmsg`, with the emulated switch | 13.6 | 15.3 |
| TCP writes | 7.7 | 2.5 |
| Sleeping and waking: `futex`, `epoll_wait`, timer interrupts | 3.2 | 8.4 |
| Reading `/proc` | 0.8 | 1.5 |
| Protocol | 13.6 | 12.1 |
| libc in the main thread: mostly allocation and copies | 9.6 | 7.2 |
| MQTT | 4.5 | 1.5 |
| Tokio | 3.1 | 5.4 |
| Script process | 10.1 | 8.0 |
| Storage threads | 6.9 | 10.1 |

MQTT and Tokio together have under 8%, including the decoding and acknowledgements that any design needs. So the guess was too high.
The task and the channels stay, and no route is cached: a second state machine would have to repeat the rules for order, stalls and changes of routes.

## What was tried

1. **No large allocations.** The usual publish resolves without a boxed future, the headers of `recvmmsg` and `sendmmsg` are reused, and a PUBACK uses `send` instead of `writev`.
2. **Less periodic work.** The memory monitor reads `statm` from an open file instead of opening `status`. Without congestion, maintenance visits 40 settled replicas per tick instead of 200.

µs per message in three runs, with the plain builds side by side on rotating cores of an idle 32-core VM:

| Build | Device path, 24 boards at 400/s | The usual load, 36 boards |
| --- | --- | --- |
| Before | 198; 237; 222 | 1,020; 1,106; 965 |
| With 1 | 189; 238; 221 | 1,044; 1,071; 982 |
| With 1 and 2 | 183; 238; 216 | 994; 1,014; 965 |

The mean changes are -1% and 0% for the first step, and -2% and -4% for the second. **Neither is clearly beyond the spread between runs.**

## Decision

The first step and the open file stay, because they only remove work. The slower visits were removed by the commit "Visit settled replicas at the previous rate again".
With them, a cell of the simulator's `fault_32_partition_costs_fewer_messages_than_service_and_heals` answered after 35 s. It passes without them, on a later base; the cause was [not the visits](bad-hour.md#the-cell-that-answered-after-35-s).

## What stands in the way

An almost idle board is not yet almost free. At the usual load it sends and receives about 350 packets a second. The kernel has 41% of the samples, and no function in user space has 1.5%.
A longer pause would merge wake-ups, but each of six hops would wait for it, and relay commands have a target of 150 ms. So the number of packets must fall first.
[Profile-guided optimization](profile-guided-optimization.md) saves most at this load.

Not tried: visiting only replicas that have changed, which could save about 3%, and ending a busy node's pause at a sync.
