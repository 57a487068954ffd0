# Roofline of one message

The message is a 16-byte edit of a 1 KiB cell with 5 replicas. Measurements are those of the median run of
`scripts/compare-peers` at commit 9de251b, at its highest held rate, on 8-core VMs. Computed sizes are estimates from the encodings.

## The link

A packet costs 87 bytes: Ethernet with its gaps 38, IP and UDP 28, session header and tag 21. An `Accept` in a batch is about
56 bytes and its vote 1 (wire-bytes.md). The reply is about 20, in a TCP packet that costs 90.

| Sent by all nodes, per message | Computed, with full packets | Measured |
| --- | --- | --- |
| Packets and bytes | 0.18 packets, 264 bytes | 0.55 packets, 307 bytes |
| Limit of 5 links, 6.25 MB/s | 23,700/s | 19,000/s; 20,800/s on a 32-core VM with 2 s steps |

Most of the difference is packets that are not full: votes, replies and TCP acknowledgements. An earlier version of this entry
called 14,000/s the limit, but that was the limit of its encoding.

## Why some ratios are below 2

"Allowed" is what our busiest link could send per message at twice the better peer's rate.

| Scenario | Ratio | Our busiest link | Its bytes per message | Allowed | The better peer's busiest link |
| --- | --- | --- | --- | --- | --- |
| `boards-5/uniform` | 1.91 | 97% full | 64 | 63 | 120 bytes, 92% |
| `boards-5/large` | 1.61 | 99% | 68 | 55 | 108 bytes, 95% |
| `boards-5/zipf` | 1.18 | 97% | 54 | 33 | 62 bytes, 92% |
| `boards-5/hot` | 0.36 | 98% | 75 | 14 | 29 bytes received, 100% |
| `boards-15/hot` | 0.38 | 98% | 73 | 14 | 29 bytes received, 100% |

- **Uniform** is at the threshold. On 32 cores, three runs gave 2.00, 2.08 and 2.00, with both systems' links full.
- **Large** has 2,000 entities instead of 5,000, so the peers' owner merges more messages. Full packets would leave us 53 bytes
  per link, so a ratio of 2 needs nearly every packet full.
- **Zipf.** The owner turns all waiting messages of an entity into one 24-byte write, and keeps only the last edit. We replicate every edit
  and the replies that a retry may need. Four copies of the 16 random bytes and the reply already take 17 of the 33 bytes.
- **One hot cell.** The peers' store is nearly idle, and their limit is the 25-byte request on the owner's link. Our replies alone exceed
  the allowed 14 bytes, and our requests, at 39, would fill the link at 32,000/s.
- **`loopback/hot`, 0.17.** A cell runs on one thread, which answers at most 53,800/s here, or one message in 19 µs. Twice the peers' rate
  would allow 1.6 µs, less than a Wasm run alone.

**Sustained overload lowers the rate that follows it.** The search offers too much for 20 s before it bisects. In one run each of
`boards-5/uniform` and `boards-5/large`, not even 16,700/s was held after that, at 340 to 370 bytes per message instead of 310. The cause was
[hand-overs of hosts](host-balancing.md#an-overloaded-swarm-exchanged-hosts).

## The link after batch-encoding.md

These are single runs on `boards-5`. The parts come from counts by message type (`X_COUNT` in 2e8759a) and from the encodings.

| Bytes per message, all five links | `uniform`, sent | `zipf`, sent | `devices`, received |
| --- | --- | --- | --- |
| Four copies of the delta, with their subjects | 190 | 150 | 150 |
| The client's reply, or the device's publish with its TCP packet | 20 | 20 | 176 |
| The forwarded call and its reply, for four messages in five | | | 78 |
| Other packet headers, votes and retransmissions | 26 to 37 | 20 | about 50 |
| Total | 236 to 247 | 190 | 455 |
| Limit at 6.25 MB/s | 25,300 to 26,500/s | 32,900/s | 13,700/s |
| Held | 24,000/s | 29,300 to 32,000/s | 12,900 to 13,500/s |

- **Devices miss 20 times NATS**, which is 18,300/s or 341 bytes. A node cannot change the device's 176. Forwarding the payload takes 38, and four copies of the
  changed bytes, the payload hash and the checksum about 110. That leaves 17 for all names, message IDs and packet headers, which now take 130.
  Hosting each cell at its device's node would save the 78, for about 17,000/s. It was not built, because on 300 boards that node is rarely a replica.
- **Zipf misses twice etcd**, which is 43,400/s or 144 bytes. Over half of the messages go to cells that get too few to merge any edits.

## CPU

At saturation a message costs 51 to 79 µs over five nodes, depending on the VM and the workload. That is 130,000 to 205,000 cycles at the nominal 2.6 GHz; no cycle
counter was read. At the held rate of `loopback/uniform`, 3.4 of the 4 cores are in use. Ten times etcd would need 35 µs on the VM where we take 79.

The profile is flat. Its largest part is the allocator, and mimalloc did not reduce the total (connection-threads.md).

At equal low rates we use 54% to 78% of etcd's CPU, and **miss the target of half**. Little is shared there, and fsyncs, packets and
thread wake-ups are expensive in a VM. event-loop.md has the counts, and an attempt that failed. The next table is from before batched votes.

| Per message, all nodes | Computed, nothing shared | At 2,000/s | At 48,000/s |
| --- | --- | --- | --- |
| fsyncs, from one node's `cellswarm_disk_commits_total` | 5 | 3.3 | 0.14 |
| System calls, from `strace -c` on one node, which enlarges its batches | about 50 | 23 | 0.7 |

## The load generator

It used at most 1.5 of its 4 cores at any held rate. A hot entity has only one generator thread: on loopback, we used 45% of it and the
peers 73% to 77%, so it probably limits their latency there.
