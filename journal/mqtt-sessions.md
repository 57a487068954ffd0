# MQTT sessions that outlive their node

## The problem

In 0.2.0 a QoS 2 publish ran twice across a reconnect, an old connection's reading could overwrite a
newer one, a will died with its node, and one misspelt topic made a bridge resend for ever. Every
delivery also wrote to a system cell first, so a relay got no OFF when that unrelated cell had no majority.

## Fencing an old connection's publishes

A paused node can hold an unread publish for a cell that the connection has never used. Only the
last option was built; the others were ruled out by reasoning.

| Option | Verdict |
| --- | --- |
| Check the session's record before each publish | A quorum read per message, and the node can still pause between the check and the call |
| Order connections by the cell's own version | The resumed node reads a fresh version, and so appears to be the newer one |
| An epoch from the swarm clock alone | No write, but safety would always depend on clocks |
| An epoch from the record, in the high bits of the sequence | One write at CONNECT and one at its end, none per publish |

The cell needs no new mechanism for it: a call already raises its sender's floor. The same message ID
names its predecessor, so 64 calls to one cell can be in flight. A device's own ID, or a QoS 2 ID, travels as a second ID.

If the record does not answer within 0.8 s, the connection takes the clock's reading in the middle of that wait.
The alternative was to refuse it, which would cut a device off although its own cell is healthy.

## Session Present without the record

| Answer | Verdict |
| --- | --- |
| Refuse or delay CONNACK | A relay gets no "off" although its own cell is healthy |
| 0, and merge the session later | Built first. The client discards its half of each QoS 2 exchange, which then repeats |
| What one replica stores | A stale replica would report 0 for a session that exists |
| 1, with the filters of the newest reachable replica | Chosen. A wrong 1 costs a reconnection, or makes a strict new MQTT 5 client wait for the record (MQTT-3.2.2-4) |

## What is written

| Exchange | Writes to the record |
| --- | --- |
| Publish at QoS 0 or 1; any exchange of a clean session; a current value at QoS 0 or 1 | None |
| QoS 2 publish | Its receipt before the call; the deletion before PUBCOMP |
| One-shot command at QoS 1 | The delivery before PUBLISH; the deletion afterwards |
| Any event at QoS 2 | The same, and one before PUBREL |

A connection has one batch in flight, so concurrent exchanges share these writes.

paho hands a QoS 2 message to the application only at PUBREL. Releasing an expired or superseded "on"
would therefore switch the relay on. Such an exchange is left unfinished, and its packet ID is kept out of use.
Keeping only the last 64 such IDs lost a command in an independent check, because the client still held an older one. A bitmap now keeps all.
On an open connection whose record answers, the newer value waits for the older exchange instead. The first version
discarded the older one there too, and so lost a one-shot command that a current value of its topic followed at once.

## Failures and overload

3.1.1 can refuse a publish only by disconnecting, and the client then resends it with everything after
it. So every permanent failure is acknowledged, and reported through `route drops`. Disconnecting for an unavailable
cell causes the same loop for as long as the outage lasts. The publish waits instead, and after 1 s the acknowledgements
of other cells pass it. A throttled client's PINGREQ is behind unread publishes, so the node sends PINGRESP unasked.

Waiting publishes used to count against the connection's 64, so one unavailable cell stopped a gateway. They now have
their own limit of 960, beyond which MQTT 5 refuses them. They still fill the client's own window. Only an acknowledgement
frees that, and acknowledging a copy in the session's record would confirm a call that has not run, and that the client's next
connection could overtake.

## What the tests found

- A client gave up on a paused node before CONNACK and connected elsewhere. The node resumed, read the old CONNECT,
  and took the session back. It now refuses a CONNECT whose socket is already closed. The first version of that check
  never fired: tokio assumes that an accepted socket is readable, and learns of its closure only at the next `epoll_wait`.
  If the client's FIN is lost as well, the old CONNECT still wins, with any publish that was sent before CONNACK.
- The QoS 2 history of a paho client had readings 66, 80, 105 and 106 twice. paho 2.1 moves a released message
  back to "publish" when a reconnection gets no CONNACK (`_messages_reconnect_reset_out`). Remembering released packet IDs
  would hide that, but would drop a real repeat from a client that reuses its ID. So only the receipts whose PUBCOMP was never sent
  are stored again when a connection ends. A failed node cannot do that, and the history test still corrects paho's state.
- Closing a socket with an unread PUBACK reset it, and the client lost the DISCONNECT with its reason. The node now drains the socket first.

## Memory

Debug build on x86-64, five nodes on loopback, no TLS, the node's own process only.

| Load on one node | Resident |
| --- | --- |
| None | 24.8 MiB |
| 2,000 persistent sessions, each with a will, a subscription and its own cell; peak | 40.7 MiB |
| 450 connections with 128 filters each | 47.0 MiB; 403 bytes per filter |

The goal for an idle subscription was 200 bytes. The 403 also include the connections. `test_memory.py` now measures the growth of
anonymous memory on open connections, for filters of absent cells with random 12-character names:

| Layout | Bytes per filter |
| --- | --- |
| Each filter as a difference from the previous one; feeds without names; dense maps with inline names instead of B-trees (57,600 filters) | 231 |
| Also 4 instead of 16 bytes in the subscriber's handle, and 88 instead of 96 in the registry (115,200 filters) | 178 |

## Deviations from the standards

| Rule | What the node does |
| --- | --- |
| A will is published when its session is taken over | Discards it, because "offline" could follow "online" in another cell |
| A resumed session resends every unacknowledged PUBLISH and PUBREL | Not expired or superseded ones; a current value at QoS 1 gets a new packet ID |
| Session Present reports the stored session | Reports 1 while the record has no majority |
| Acknowledgements follow the order of the publishes | Those of other cells pass a publish that has waited for 1 s |
| A client that exceeds Receive Maximum is disconnected | Stops reading |
