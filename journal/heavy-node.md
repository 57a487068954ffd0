# A node with ten times the cells

## Problem

In `heavy-node.toml`, board 0 is a member of 8,500 of the 50,000 cells. Their first states are 136 MB, or two minutes of its link, while the
site creates them in 25 s. Creation stalled, with that link full of small packets. The guess was that clients' retries filled it, and
that the receiver had to set a request rate for each sender.

## Measurement

The guess was wrong. Messages per second that board 0 received in the stall (dev profile, eight 8-core VMs):

| `QueryClaim` | `PreVote` | `Request` | `Ping` | `Accept` | All packets |
| --- | --- | --- | --- | --- | --- |
| 4,555 | 2,036 | 1,873 | 1,697 | 475 | 9,181 |

Only background transfers needed admission. Each of 299 hosts had at least two live fragments in flight, which is seven times the switch's queue.
Behind that 100 ms queue, the node missed the 60 ms suspicion timeout. Requests went to its followers, and each of their pre-votes made four
replicas poll the node. The simulator had never shown this, because it modeled only the sender's link. It now has the switch queue too.

## Changes

| | Change |
| --- | --- |
| A | Timeouts for a peer follow the round trip to that peer, and a request that is known to be held is repeated less often |
| B | A receiver admits eight live transfers above 4 KB at a time |
| C | An overloaded node leaves a new cell to the next member: it then receives the state once instead of sending it four times |
| D | A deferred transfer that no commit needs is cancelled, and left to background repair |

`X_OFF` in commit f9dd732 disables each. The simulator's regression test creates 900 cells on 60 nodes, and then writes to each again:

| Enabled | Created in 6 s | Second writes late |
| --- | --- | --- |
| None | 804 | 138 |
| A | 740 | 199 |
| C | 899 | 62 |
| B, D | 675 | 265 |
| A, C, D (D needs B) | 874 | 86 |
| A, B, C | 900 | under 9 |
| B, C, D | 898 | under 9 |
| All | 899 | under 9 |

No change suffices by itself, and A and D gain nothing at that size. On 300 real nodes, one run each:

| Enabled | Result |
| --- | --- |
| None | Creation was unfinished after 85 s |
| A (timeouts only), B, C | Creation took about 30 s, but some cells then stayed unavailable for 56 s |
| B, C, D and the two fixes below | Passed; 39 s. `QueryClaim` still reached 5,200/s for a while. |
| All | Passed; 33 s, with no such peak |

The second run exposed two more defects, which were fixed together with D. A host invited board 0 to take a cell back while the cell's state was still waiting for admission,
which is the likely cause of the unavailability. And board 0 started a pre-vote every second for each cell whose first state it lacked, which drew 1,800 answers a second.

No limit set by the receiver was needed. Board 0 still refuses requests while its own link is full, and its catch-up takes minutes.

Change A cost one of 100,000 simulator seeds its 5 s failover: a pong that had been delayed for 3 s made a failed host look congested. It now ignores round trips above 1 s.

## Not solved

Admission has no queue: a deferred sender retries, and may be deferred again. In one of two creations of 2 million cells, at least five cells of
64 KiB got no answer for 60 s. A run with only such cells (1,000 boards, 64 VMs, dev profile) printed the hosts' state. Commits waited 4 to 9 s for a
transfer to a follower, presumably a deferred one. Where that follower was a relay, its target waited too, and a fourth follower's catch-up still counted as background.
The load generator's retries then each added a new write of 68 KB.

Untried: serve a relay's target directly once the relay has deferred a transfer, and admit senders in the order of their first request.
