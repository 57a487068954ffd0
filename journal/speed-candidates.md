# Speed candidates, one at a time

Commit 587f8e6 has an environment switch for each row, and the next commit removes them. Each figure
is one run of `scripts/compare-peers --systems cellswarm --rates ... --step-seconds 2` on a 32-core VM,
beside other runs on other cores. Two identical runs differed by 5% in CPU, so smaller differences
mean nothing. The workload is uniform unless named.

## Built earlier, measured by removal

| Removed | Measured on | With | Without |
| --- | --- | --- | --- |
| Binary protocol (`X_HTTP`) | 5 boards, 8,000/s offered | all answered, 605 bytes | 2,400/s, 1,855 bytes |
| Direct routing (`X_NO_DIRECT`) | 5 boards, 12,000/s | 11,800/s | 9,500/s |
| Byte-level deltas (`X_NO_PATCH`) | same | 11,800/s | 5,000/s |
| Short cell handles (`X_PAD=24` bytes per message) | same | 11,800/s | 7,500/s |
| Shared packets (`X_NO_SHARE`) | same | 11,800/s | 5,900/s |
| Shared packets | loopback, 56,000/s | 69 µs | 132 µs |
| Merged deltas (`X_NO_MERGE`) | hot cell on boards, 5,000/s | 4,900/s | 2,700/s |
| Wasm instance reset (`X_NO_RESET`) | loopback, 56,000/s | 69 µs | 86 µs |
| Minimal read quorums (`X_READ_ALL`) | 5 boards, reads, 32,000/s | 151 bytes, p99 54 ms | 190 bytes, p99 87 ms |
| Client hedging (`X_NO_HEDGE`) | hot cell on boards, 4,000/s | p99 10 to 62 ms | p99 201 ms |
| Batched system calls (`X_MMSG=1`) | loopback, 56,000/s | 69 µs | 68 µs |
| Retransmission at 100 ms (`X_RETRY_MS=400`) | 5 boards, 12,000/s | p99 49 ms | p99 45 ms |

Two guesses were wrong. `sendmmsg` gains nothing with 4 peers, because shared packets leave few calls.
Fast retransmission does not move p99, because a commit needs only 2 of 4 followers. At 30 ms it was
harmful in one run (7,300/s of 12,000), and at 40 ms neutral in another (10,000/s).
Minimal read quorums cost tail latency on a free link: p99 44 against 21 ms at 16,000/s.

## Built now

| Change | Measured on | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Pause 3 ms between iterations on a saturated link | 5 boards, 12,000/s | p99 194 ms, 190 µs | 73 ms, 141 µs | yes |
| | 15 boards, 24,000/s | p99 270 ms | 134 ms | |
| Pause always (`X_COALESCE=2`) | loopback, 2,000/s | p50 2 ms, 760 µs | 13 ms, 354 µs | no |
| Merge a cell's changes for 25 ms, not 10 | hot cell on boards, 10,000/s | 3,200/s | 4,000/s | yes |
| A repeated refusal in 3 bytes | 5 boards, 30,000/s | 5,300/s | 8,000/s | yes |
| Fastest majority first, the rest every 20 ms (`X_THRIFTY_MS`) | 5 boards, 12,000/s | 499 bytes, p99 73 ms | 492 bytes, 93 ms | no |
| | 15 boards, 24,000/s | 551 bytes, p99 134 ms | 535 bytes, 154 ms | |
| Fat LTO with one codegen unit | loopback, 64,000/s | 57 µs | 55 µs | no |
| mimalloc, preloaded | same | 57 µs, 34 MiB | 53 µs, 37 MiB | no |

Pausing always would halve the CPU at low rates, when it is idle anyway, and slow a sequential client
sixfold. The fastest majority saves only headers, which shared packets have already removed. It may
gain more among hundreds of nodes, where few packets are shared; that was not measured.

Three candidates have their own entries: [moving hosts off slow nodes](host-balancing.md), [a relay for a hot cell](relay.md) and
[several cores on a gateway](connection-threads.md).
