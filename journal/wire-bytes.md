# From 492 to 303 bytes per message

## Problem

Five boards answered 11,800 messages/s with their links 93% full, which was 1.7 times etcd. The roofline
called that the limit, but it was the limit of one encoding. Counting the bytes of a 16-byte edit showed that
each follower was sent 93 and answered with 14, of which 23 were new information.

| Part, computed from the encodings | Before | After |
| --- | --- | --- |
| Header of the `Accept` | 19 | 13 |
| The edited value | 32 | 23 |
| The counter | 7 | 5 |
| The sender's entry | 35 | 15 |
| The vote | 14 | about 1 |

## Results

`scripts/compare-peers --systems cellswarm --step-seconds 2 --rates ...` on a 32-core VM. The last two rows
alternated three times, and give the range. The first is the earlier measurement in speed-candidates.md.

| Build | Uniform: answered/s | Bytes | 90% reads: answered/s | Bytes | Hot cell: answered/s |
| --- | --- | --- | --- | --- | --- |
| Before | 11,800 | 492 | 45,300 held | 133 | 5,100 |
| Shorter deltas (291d200) | 14,850 to 15,010 | 388 | 48,500 to 48,700 | 120 | 9,630 to 9,690 |
| And batched votes (9281188) | 18,460 to 18,820 | 303 to 309 | 69,000 to 69,400 | 77 to 80 | see relay.md |

The whole of this work (362add2) also alternated three times with the code before it (980723a). Uniform load on five boards went
from 10,200 to 12,000 answers/s to 18,860 to 18,990. At 90,000/s offered, it went from 6,100 to 8,500 to 12,100 to 13,300.
A hot cell that is offered 50,000/s is still unsteady: 4,900, 10,000 and 14,000 answers/s, against 3,100 to 3,600.

Batching did not change the CPU per message on loopback: 62 to 65 µs at 56,000/s, with and without.

## Shorter deltas

- A change of an existing key names the shortest prefix that is above the key before it. A rank would
  be as short, but needs an order-statistics tree. An 8-byte sender ID becomes 0 to 2 bytes.
- A patch step assumes that the source and target stay aligned, and packs both lengths into one byte.
  Matches of two bytes then pay, where eight were needed.
- Reading the old matcher showed a defect. It accepted any aligned match of 8 bytes, and searched further only
  after 64 bytes without one. A sender's 32 stored replies shift by one with each message, and each resembles its
  neighbour, so it could miss the shift. Long matches now come first. The benchmark's client keeps one reply, and
  could not show this; a property test covers it.

A semantic "append this reply" operation would save about 6 bytes more. It was not built, because the
deduplication limits would become part of the storage format.

## Batched votes

A vote repeats its request's cell, epoch, ballot and version. A batch instead has a 62-bit ID, and its answer is
that ID and a mask. The layer replaces a vote only if the replica produced exactly the expected one, so the
acceptor and the host are unchanged. A single request is sent as before, so 300 lightly loaded boards pay nothing.

Two shorter designs were rejected by reasoning:

- Negotiated 2-byte cell handles would save 6 bytes, but a message that was queued across the peer's restart could
  then name another cell.
- One confirmation per peer for all reads ("have you promised any of my cells to someone else?") would save 22
  bytes per read, but is a new rule of the consensus protocol and not an encoding.

## Cost

The disk and wire formats are version 2. A reader for the old deltas stays, in 40 lines. A flash page takes longer
to fill, so a node whose wear burst is spent waits slightly longer for each commit.
