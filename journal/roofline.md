# Roofline of one message

The message is a 16-byte edit of a 1 KiB cell with 5 replicas. Measurements are from
`scripts/compare-peers` on a 32-core VM. Computed sizes are estimates from the encodings.

## The link

A packet costs 87 bytes: Ethernet with its gaps 38, IP and UDP 28, session header and tag 21.
An `Accept` is about 85 bytes, of which the deduplication entry is about 35. A vote is about 15, and
the reply 20 in a TCP packet that costs 90.

| Sent by all nodes, per message | Computed | Measured |
| --- | --- | --- |
| No shared packets | 9 packets, 1,206 bytes | 9.0 packets, 1,206 bytes (sharing disabled, 4,000/s) |
| Full packets | 0.3 packets, 446 bytes | 0.8 packets, 492 bytes |
| Limit of 5 links, 6.25 MB/s | 14,000/s | 11,800/s answered, which fills 93% of the links |
| One hot cell, 200 senders: 4 x 50 + 20 bytes from one link | 5,700/s | 5,100/s answered |

So boards are at 84% to 89% of the limit of this encoding.

## Why some ratios are below 2

- **Boards, uniform.** etcd sends about 650 bytes per message when five groups spread its leaders.
  It replicates no deduplication entry. Twice its 8,000/s would allow us 390 bytes, below the computed 446.
  Small edits to large entities are the same case, at 541 against 627 bytes.
- **Boards, Zipf and reads.** Our links are full at 441 and 133 bytes per message (93% of their
  rate). The peers' owner merges all waiting messages of an entity into one operation, and reaches
  342 to 554 and about 150 bytes.
- **One hot cell.** The owner writes 24 bytes per batch of any size, so the peers' limit is the
  25-byte request on the owner's link (50,000/s), or the load generator on loopback. The store is nearly
  idle. We run a handler and replicate a stored reply for each message, because a retry must get its
  original answer. Even with free replication, our requests alone would fill the link below the peers'
  rate. On loopback, one cell runs on one thread, at about 23 µs per message.

## CPU

At saturation a message costs 60 µs over five nodes, or 156,000 cycles at the nominal 2.6 GHz; no cycle
counter was read. Four cores then allow 66,700/s, and 61,300/s are held. Ten times etcd would need
16 µs, less than the host's own share.

The profile, taken on an 8-core VM shared with other builds, is flat: the allocator has about 8%,
`memmove` 3%, and one cache miss in the memory estimate had 3% (removed; the gain is within the noise).

At 2,000/s a message costs 840 µs, because little is shared: fsyncs, packets and
thread wake-ups are expensive in a VM. Waiting would share them; speed-candidates.md has that trade-off.

| Per message, all nodes | Computed, nothing shared | At 2,000/s | At 48,000/s |
| --- | --- | --- | --- |
| fsyncs, from one node's `cellswarm_disk_commits_total` | 5 | 3.3 | 0.14 |
| System calls, from `strace -c` on one node, which enlarges its batches | about 50 | 23 | 0.7 |
