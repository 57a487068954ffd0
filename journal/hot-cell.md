# Proxies for a hot cell

## Problem

One TypeScript cell must take 2,000 messages/s from 300 senders on 120 boards. Its host has 0.2 of a core, which is
100 µs per message. 0.3.0 answered 690/s, and its failover took 25 s. [Streams](streams.md) and
[run batching](run-batching.md) raised the rate, but the host still exchanged a packet with an ingress for each message,
and a new host got the backlog of all ingresses at once.

## Design

The host names a follower in each reply, and the ingress then sends through that *proxy*. A proxy is the existing relay
of a replica, with a batch, a window and a short history. It never sends a copy twice: it tells the ingress of a loss, and
the ingress repeats the request. So the ingress's count of copies, on which "had no effect" rests, is unchanged.

## Measurements

Each figure is one run of `hot-cell-site.toml` on a 32-core VM, without link-time optimization. Runs on 48 boards
(`scale_factor=0.4`) had 8 cores while other tests used the rest. Their CPU time per message varied from 766 to 1,188 µs,
so small differences mean nothing. "After" starts 5 s after the loss of the host's strip.

| 48 boards | Late before | Late after | Worst failover |
| --- | --- | --- | --- |
| No proxies (3ee2def, `X_PROXY=0`) | 35% | 44% (over 2 s only) | 10.2 s |
| Proxies (3ee2def) | 0.52% | 70% | 1.5 s |
| Also no receipts, and proposals every 40 ms | 0.28% | 33% | 1.2 s |
| Equal assignment, standby values, paced fold, no receipts (5cf1610, with a trial allocator) | 0.54% | 47% | 0.73 s |

| 120 boards, 32 cores | Messages/s before; after | Late before; after | Errors | Worst failover |
| --- | --- | --- | --- | --- |
| 0.3.0 | 690; 646 | 98%; 99.7% | 29,906 | 25 s |
| 66dd271 | 2,027; 1,896 | 18%; 33% | 0 | 2.2 s |
| 994dfce | 1,981; 2,074 | 0.99%; 32% | 0 | 3.1 s |

With 66dd271, most late messages were in the first 3 s and the last 8 s. With 994dfce they were in the backlog of the
failover, which ended 10 s after the strip loss.

At 4,000 offered per second on 36 boards, the cell answered 2,162/s, and 2,254/s after the strip loss (66dd271).

| Heal, on 48 boards (42fd1cf) | Rate regained after | Latency regained after |
| --- | --- | --- |
| Two-way partition of 8 s | 0.5 s | 4 s |
| No majority for 8 s | 2 s | 20 s, with the next fault in between |
| One-way partition | 0 s | 0 s |
| Partial partition | 0.75 s | 2.75 s |
| Three flaps, 3 s apart | 3.25, 0.25 and 0.5 s | 7.5, 4.5 and 1.5 s |
| Three-way partition of 15 s | 1.5 s | 12.25 s |

## The remaining limit

[hot-cell-capacity.md](hot-cell-capacity.md) later raised this limit to about 5,000/s.

The rate returns within 5 s, but the latency often does not. The host's capacity is 2,200 to 2,900/s, and a device's new
publishes wait behind its earlier ones. Clearing an outage of 1.5 s within 5 s of its start takes 2,900/s, and clearing
one of 8 s within 5 s of its end takes 5,200/s. The host's profile is flat: task switches take 13%, copying memory in
the script process 5%, and allocation and table lookups about 5% each.

## What failed, and wrong guesses

- **Rendezvous hashing of ingresses to proxies.** After the strip loss, one of three proxies took about half of the new
  requests. It held a backlog of 900 while the others held 10. The host now gives each an equal number of ingresses (11e0570).
- **Receipts.** A request crosses four lossy links instead of two, so a proxy acknowledged each at once, and the ingress
  repeated it after 40 ms. That cost a packet per request and gained nothing: 0.52% were late with it, and 0.18 to 0.54%
  without. 66dd271 removes it.
- **Pinning a stream to the proxy of its predecessor** (66dd271). It was meant to avoid gaps after a reassignment. In the
  ballot fight, about half of the messages then stayed late to the end, probably because streams with a backlog never left
  the two proxies that a partition had spared. 42fd1cf removes it.
- **The checkpoint was overlooked.** One run recovered 2.75 s after the strip loss, and was late again 7 s later. The cell
  writes 140 KB of deltas per second, and a checkpoint folded megabytes of them in one step, which cut the host to 1,300/s.
  Pacing the fold (42d3000) only spread that over 8 s. The replicas now store the value from memory after four times its size
  in deltas (994dfce), for at most a quarter more writes of that cell.
- **A takeover folded the same deltas**, and so did a follower before each step of a catch-up. After a one-way partition,
  a new host gave up three times while it waited for such a follower, and answered after 4.3 s. Followers of a busy cell now
  apply each delta in memory (5cf1610).
- **A follower that had never answered a new host** remained a proxy, because repair kept resetting its retransmission timer.

The assignment, the standby values and the hand-over of the host's other cells were not measured one by one.

## Errors of other cells

In every run of `hot-cell-site.toml` on 120 boards, the other cells had about 42 errors later than 5 s after the strip loss.
That looked like a failover that takes too long, but the failover check had seen every cell answer within 2.2 s.

MQTT 3.1.1 has no error reply, so a device counts an error only if it cannot send, waits for 60 s, or loses its connection.
A run on 36 boards had 10 such late errors, and exactly 90 reconnects: one for each device of the three failed boards.
No publish was refused, and no connection to a live board ended. A quiet device publishes about once in 2 s, and gives its
connection up 2.5 to 3 s after its first unanswered publish. So some devices still write to a dead connection after 5 s.
These publishes reach no node and are never acknowledged. They still count as late, now with the code `connection_lost`.
