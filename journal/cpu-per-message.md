# The CPU time of a message

## Problem

Target B needs about 160 µs per message, and a message took about 200 ([target-runs.md](target-runs.md)). Earlier attempts had each gained under 2%
([publish-path.md](publish-path.md)), because no function has more than that.

## Method

The VM has no hardware counters, and callgrind cannot start a node, because it lacks `pidfd_open`. So nothing was counted, and all figures are CPU time.
The machine's load moved one build between 141 and 182 µs. Two sites therefore ran **at the same time on the same six cores**, and only their ratio counts:

```sh
cellswarm-site run scenarios/{site,target-b}.toml --set scale_factor=0.044 --set duration_seconds=20 --set 'faults=[]' --node-binary FILE
```

That is 13 boards at 800 messages/s each. Unless stated otherwise, a ratio is from one such run, of builds without link-time optimization.
A temporary variable switched off one change at a time, within one binary.

## The cost is cache misses, not instructions

- A build with thin LTO and one without, with 64 incremental codegen units, took the same time: 189.3 and 188.6 µs.
- A dependent load took 11 to 15 ns within 1 MiB, and **150 ns** within 4 MiB or more. A wake-up handles 12 messages, and other boards then use the core.
  So it finds almost nothing in the cache, and 1% of a message is 13 misses.
- The functions with the most samples were those that first read a structure: the search in a leaf, the memory estimate, the list of followers.

Shares of all samples of 24 boards, grouped by call tree, from one profile each. The second column is scaled by the measured ratio of 0.83.

| % of the cost before | Before | After steps 1 to 4 |
| --- | --- | --- |
| Kernel: UDP, with the emulated switch | 12.0 | 11.5 |
| Kernel: TCP | 6.6 | 7.3 |
| Kernel: wake-ups, pipes, page faults | 9.6 | 7.9 |
| Storage threads, with the emulated card | 7.7 | 6.7 |
| Script process | 8.7 | 8.5 |
| MQTT | 11.6 | 8.4 |
| Ingress | 4.1 | 3.4 |
| Transport | 3.8 | 4.3 |
| Encoding of messages, bundles and batches | 4.8 | 3.4 |
| Host: receiving requests and votes | 3.9 | 2.7 |
| Host: forecast | 2.6 | 1.6 |
| Host: exchange with the script process | 3.5 | 2.3 |
| Host: polls, with runs, deltas and answers | 10.6 | 6.9 |
| Follower | 3.6 | 2.1 |
| Rest | 6.9 | 6.0 |
| *The allocator, within these* | *8.8* | *1.4* |

## What gained

| Step | Ratio by itself |
| --- | --- |
| 1. A cache of small blocks before glibc | 0.97 |
| 2. Prefetching of replicas, values and connections | 0.93 |
| 3. No poll for a vote that commits nothing | 0.945 |
| 4. Lookups by prefix in the replicas' hash table; no `memcmp` of an empty string | About 0.98, by difference |
| **1 to 4** | **0.83** |
| 5. Prefetching of peers, pending requests and the next cached block | 0.99, with profiles, and with other changes between the builds. That is within the noise. |
| `scripts/build-release`, against the build with 1 to 4 | 0.81 |
| All of it, against b65e81f | 0.75, although the ratios above multiply to 0.67 |
| The same with a later change that shortens the pause while CPU is spare | 0.87, with 2.5 packets per message instead of 2.1 |

1. **Allocation.** The event loop keeps a list of freed blocks for each size up to 2 KiB, and releases them all at 256 KiB or under memory pressure.
   Resident memory rose by 0.1 MiB; mimalloc had cost 2 to 3 ([build-options.md](build-options.md)). The allocator's share fell by 7 points, but the total by only 3:
   the first use of a block now takes the miss that `malloc` had taken.
2. **Prefetching.** A hosted cell is a tree of about 20 allocations, four levels deep. Each stage knows its cells in advance, from a batch, a mask of votes or the queue of ready cells.
   It prefetches one level of all of them, then the next. That needs no change of a data structure. On a board, whose core executes in order, we expect more gain; it was not measured.
3. **Polls.** Each vote made its host ready for a poll, and so did the retransmission time of a proposal that all members had acknowledged.
   Each poll also scaled four followers' timeouts twice, with four hash lookups each. Scaling only lengthens a timeout, so it now waits until the unscaled one is due.
4. A follower searched a B-tree for each abbreviated cell (0.7%). And a capture without a prefix compared zero bytes at a dangling address, for which
   glibc's masked AVX-512 load is very slow (0.8%).

## Against 0.5.0, on an idle machine

`target-b-small.toml` for 20 s without a fault, on 8 cores of an otherwise idle 32-core VM. Both are plain release builds, run alternately by the testbed of 6f4e195b.

| Build | µs per message | Late, % | Wait for the VM's host, s | Resident MiB |
| --- | --- | --- | --- | --- |
| 83e167f | 145; 142; 172 | 0.25; 0.13; 1.38 | 1.2; 0.1; 7.4 | 35 |
| 6f4e195b | 162; 127; 133 | 18.5; 0.15; 0.30 | 6.4; 0.4; 1.6 | 42 |

**The ratio of the medians is 0.92, so the goal of a third less is missed.** Each build had one run in which the host took much time, and the new build's was far later.
The ratio includes every other change since 0.5.0. It is also likely that misses cost less on an idle machine, so that prefetching saves less; neither was measured apart.

The memory is not that of these steps: 35.3 MiB became 35.7 with them. In a later build, the mapped pages of the grown executable had risen from 22 to 27 MiB.

## What gained nothing, or was not built

| Option | Finding |
| --- | --- |
| Prefetching the 3,885 hottest lines of code after each pause | 0.985 in a build with a profile. We had guessed at 10%. It would need a list of addresses for each build. |
| Fat LTO with one codegen unit | Stopped after 34 minutes on the loaded machine, when `cellswarm-server` alone had used 15 CPU minutes. Thin LTO already gains nothing. |
| Linking with lld, which orders functions by the call graph | 0.98 and 1.01, in a build with half of its profile. With GNU ld, the samples of a full one lie in 833 pages. Worth another try. |
| Reusing a profile for a later commit | A new dependency of one crate renamed every symbol of `node`, `mqtt` and `server`, which then silently had no profile. |
| One run on the host, in place of a forecast and a replay | Not built. The second transaction, invocation and match have 1.3% of the samples. The rest of the forecast is the first read of the value, which one run needs too. |
| Polling a connection's subscriptions only when they have work | Not built: 1.1%, and they depend on the socket, the record and the clock without a waker. |
| A smaller restoration of the script's heap | Not built: 1.7%. It copies whole pages, because only page faults show what a run has changed. |

## Marginal simulations

Fewer polls change the simulator's timing. On intermediate bases, three of its tests failed with their fixed seeds; all pass on the final one, unchanged.

| Test | Finding |
| --- | --- |
| `black_hole::host_is_on_time_at_a_high_load` | One host's link queue reaches 70 ms, and it refuses one or two calls. 3 of 20 seeds fail with b65e81f, and 1 of 20 with these steps. |
| `cell_of_a_node_stays_in_its_zone_and_returns_to_that_node` | The first assertion fails for the same 5 of 40 seeds with and without step 3. |
| `recovers_from_an_outage_of_an_uplink_with_a_shallow_queue` | 1.26% were late once. It was not examined. |

## What stands in the way

After these steps the kernel has a third of the time, and the script process a tenth. In a build with a profile, no instruction in user space has 0.4%.
The largest remaining ones are first reads of a connection, of the bucket of a hash table, and of the reference count of a `Bytes`.
Each packet brings one or two requests, so the ingress and the transport have no batch that they could prefetch together.
The next large step is fewer packets and wake-ups per message, which [placement rules](../docs/placement.md) give.
