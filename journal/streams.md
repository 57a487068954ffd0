# Streams: many ordered requests in flight

## Problem

A host dropped a request whose predecessor was missing, and the ingress repeated it only after the predecessor's timeout and commit. The repeated requests met new losses, so a stream never caught up.
On the board profile, one connection that offered 500 publishes/s to one cell got 152/s. Sends between cells had the same chain, but each was repeated on its own timer.

## Design

| Part | Why |
| --- | --- |
| The host holds an early request, and reports the last sequence that it has | The ingress repeats exactly the contents of the lost datagram, one round trip later. |
| An answer out of order repeats the earlier requests | Acknowledgements are in order, so a lost reply delays the stream as much as a lost request. |
| A stored reply waits only for its own version and a read round | It used to wait for the newest version, which on a busy cell is a further commit. In the scripted test this alone took the p99 at 500/s from 185 to 149 ms. |
| A connection may have in progress what its cells complete in 0.5 s | 64 publishes allow about 900/s at a latency of 70 ms. A large fixed limit would let a few floods of slow cells take a token's whole memory. |

`Request::get_stream_position` describes publishes and sends alike, so the host and the ingress have one implementation.

## Result

`scripts/site run scenarios/{site,gateway}.toml --set duration_seconds=20 --set rate_factor=N`, on 8 cores of a 32-core VM, in an optimized build without LTO. Each row is one run.

| Version | Offered per second | Answered | Later than 250 ms |
| --- | --- | --- | --- |
| 0.3.0, whose limit is 64 in flight | 500 | 152 | 95% |
| This design | 500 | 497 | 0.2% |
| This design | 1,500 | 1,473 | 5.5% |
| With batched wake-ups, and polls that skip the calls in flight | 1,500 | 1,480 | 2.6% |
| Also with batched runs | 2,000 | 1,983 | 2.9% |

At 2,000/s the p99 of most quarter seconds is about 110 ms. The late messages come from one to four stalls of 200 to 300 ms per run. A retransmission timeout of the client's TCP would explain them, but that was not confirmed.

## What failed

- **A stream stalled for 10 s.** After two refused publishes, the second waited for a credit that its own successors held. An older rule gave such a request a higher class, but it looked only at the latest request, and that class has a limit too. A request with a pending successor now skips admission.
- **Removing the limit of 64 calls per cell** made every publish to an unavailable cell unrefusable, so they blocked the connection's other cells. The limit still applies to a cell that has been silent for 1 s.
- **A pause that follows the requests in progress** (ce8070c, removed by the next commit). The gateway's ingress spent 47% of its samples in `epoll_wait`, `recv` and `sendmmsg`, and never paused, because it writes no records. The gain was within the noise, and the hot cell got worse, although that run also had the profiler attached.

| Longest pause | Gateway at 2,000/s: CPU per message; late | 300 senders at 2,000/s: answered |
| --- | --- | --- |
| None | 194 µs; 2.9% | 1,992 |
| 5 ms | 179 µs; 1.8% | 1,659 |
| 10 ms | 215 µs with the profiler; 2.5% | Not run |
