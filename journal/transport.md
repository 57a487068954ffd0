# Transport: Noise over UDP, with admission at the receiver

## Problem

A node talks to up to 1,000 peers within 64 MiB, on a 10 Mbit/s link that loses 1% of its packets.
Most messages are short, so per-packet overhead limits throughput. Repair sends many 16 KB values
to one node at once, and must not delay the votes on that node's link.

All figures come from `cargo bench --profile dev -p cellswarm-transport --bench transport`. CPU
times are from an 8-core x86-64 VM shared with other builds, at `opt-level = 1`, without system
calls. Latencies are simulated time: 10 Mbit/s, 1% loss, 0.5 ms round trip, a 120 ms switch queue.

## Packets and sessions

The handshake is `Noise_NNpsk0_25519_ChaChaPoly_SHA256`. ChaCha20 needs no AES instructions, which
many ARM boards lack. A data packet adds 21 bytes: session index 2, counter 2, watermark 1, tag 16.
The watermark is relative to the handshake's, so the total grows to 23 bytes after 16,384 log
records and to 24 after 2 million. A message adds 1 byte, or 2 above 125 bytes.

| Sender and receiver together, two runs | 4 peers | 1,000 peers | Allocations |
| --- | --- | --- | --- |
| One message of 100 bytes | 1.1 to 1.4 µs | 1.2 to 1.5 µs | 0 |
| 14 of them in one packet | 3.7 to 4.6 µs | 4.2 to 6.2 µs | 0 |
| One of 1,400 bytes | 2.5 to 2.9 µs | 3.1 to 3.2 µs | 0 |
| One of 16,000 bytes | 34 to 41 µs | 36 µs | 10 |
| Handshake | 229 to 276 µs | 198 to 246 µs | |

An idle peer takes 1,130 bytes after fragmented messages in both directions. Sessions store the two
raw keys and call ring directly, which also allows decryption in place.

A replayed initiation is indistinguishable from a new one, and boards have no clock for timestamps.
So the responder verifies the caller's payload only at the first data packet. The price is one key
exchange per replay. A payload depends on its recipient, so joining by address first identifies the
remote node, at the cost of one more round trip.

A restarted node answers an undecryptable packet with a reset. That packet's messages are lost, and
the next message waits one round trip for a handshake.

## Fragmented messages

The window is fixed and is shared among a receiver's senders. Loss does not shrink it, because loss
on these links is random. No loss-based controller was built for comparison.

| Message | p50 | p99 | p99 without the last-ack rule | Bytes sent per byte |
| --- | --- | --- | --- | --- |
| 2 KB | 2.0 ms | 7.0 ms | 8.1 ms | 1.046 |
| 16 KB | 13.8 ms | 19.0 ms | 20.1 ms | 1.036 |
| 64 KB | 54.2 ms | 59.5 ms | 60.7 ms | 1.035 |
| 1 MB | 852 ms | 861 ms | 861 ms | 1.035 |
| 16 KB; 10% each of loss, duplication and reordering | 18.4 ms | 44.6 ms | 51.6 ms | 1.235 |

The last-ack rule retransmits every gap as soon as the last transmission is acknowledged.

A fixed window limits fast or long paths. 1 MB takes 2.3 ms live and 9.3 ms in the background at
10 Gbit/s with a 0.1 ms round trip, and 0.86 s and 2.0 s at 10 Mbit/s with a 20 ms round trip.

## Order of the transfers to one peer

The transfer with the fewest remaining fragments goes first. Alone, that rule starves a long message.
In simulator seed 65504179075556, messages of 140 KB saturated a host's link and kept overtaking a
longer `Accept`, so its cell missed the 5 s limit.

The oldest foreground transfer now gets every second fragment once it has been queued for 1 s. Giving
it every fragment would block short messages for its whole duration. With the rule enabled from the
failing request on, that request is answered after 3.9 s. In the transport's test, 280 KB beside a
stream of 140 KB messages took 7.7 s, and now take under 2 s.

## Many background senders, one receiver

The table gives the p99 of live messages to a node, while other nodes each send it a backlog of
16 KB background messages. All start at once, so their handshakes are included.

| Senders, live share of the link | A | B | B without delay scaling | B without pacing (chosen) |
| --- | --- | --- | --- | --- |
| 4, 50% | 17 ms | 14 ms | 18 ms | 13 ms |
| 4, 90% | 35 ms | 37 ms | 73 ms | 41 ms |
| 40, 50% | 110 ms, link 71% used | 19 ms | 19 ms | 19 ms |
| 40, 90% | 121 ms | 95 ms | 115 ms | 94 ms |
| 250, 50% | 121 ms, 51% of live messages lost | 63 ms | 63 ms | 63 ms |

**A** (commit b58c61f): each ack reports the number of senders. Each sender takes that share of 8
fragments, scales it down by its measured queueing delay, and paces itself below one fragment. The
guess that this would scale was wrong: 40 senders filled the switch queue. The likely causes are
that every sender transmits full packets before it learns its share, and that it then takes the
standing queue for the path's minimum delay.

**B** (commit 491ceda) adds admission. A background message starts with an empty fragment. The
receiver admits four messages at a time and gives the other senders retry times 2 ms apart. This
costs one round trip per message. Pacing then gained almost nothing, and was removed. In the chosen
design the link is at least 99% used in every row, and live loss stays at the link's own 1%.

Long live messages were later given admission too: [heavy-node.md](heavy-node.md).
Background messages that fit one packet bypass admission; only the sender's priorities apply to them.

The scaling by delay has since been replaced by the pacing of [congestion-control.md](congestion-control.md).

## Unreachable peers

Fixed per-peer limits under a global limit failed a test: 25 silent peers, one power strip, took
all send capacity, and messages for healthy peers were refused. Now a queue with a backlog may only
fill two thirds of the global limit, less its own backlog. The rest is for peers with empty queues.
