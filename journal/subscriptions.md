# Subscriptions

## Problem

Each subscribed cell of each connection was a long poll, which held a request slot at the ingress and
at the host, and ended in a quorum read every 2 s. In 0.2.0:

- 20 MQTT connections with 128 idle filters each stopped every cell-to-cell send of their node.
- A poll could return only what the cell stored, so a reader got 171 events of a burst of 2,000.
- A filter across cells was impossible, because a poll names one cell.

## Options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Why not |
| --- | --- |
| One shared long poll per node and cell | Each relay has its own cell, so nothing is shared. 2,000 relays still cause 1,000 quorum reads a second. |
| Store the subscribers in the cell | A replicated write for each connection, and no answer for patterns or absent cells. |
| Push only "something changed", then read | A burst outruns the 256 stored events, and each command costs a further quorum round. |
| Store more events | Every talkative cell grows on five disks, and the next larger burst is lost again. |
| Register at the host alone | A new host is silent until the subscriber finds it. A host that was deposed without learning of it keeps answering keep-alives, so the subscriber would never look. |
| Register at all replicas; hosts push | Chosen. It costs a set entry at each of five replicas. |

## Design

Safety is in the cursor, not in the link. A pushed segment states the version of the event before it.
The subscribing node applies it only if its cursor has reached that version, and otherwise makes a
quorum read. So a lost link, a stale host and an overflow all end in the same read.

A new host announces its version with its first commit. That recovers an event which the old host
committed but never pushed. The cell itself may be idle, so the subscriber's keep-alive to the host
(800 ms) also starts a read, and thereby a takeover. Other replicas get a keep-alive every 4 s, which
finds a subscriber and an idle host together on the small side of a partition.

A read can overtake the pushes of a burst, and would then report a gap that the link is about to fill.
A gap is therefore reported only after the cursor has stood still for 1 s.

Queues are pulled by their readers, share each batch, and share 4 MiB. A limit per subscriber would
have had to be small for 2,000 connections, and large for one burst. Above the budget the slowest
reader loses its queue, its cursors move back, and it later reads from the cells.

Tokens order one cell only, and 50,000 of them do not fit into `Last-Event-ID`. A pattern resumes from
a swarm time instead, which trails the clock by 20 s and stands still while any cell is being caught
up. The resumed stream repeats events, and the clients drop them by token. The first version let that
time pass an event whose host had failed before the push, if the cell then stayed without a majority.
Replicas now name such cells every 4 s, which starts a catch-up.

Nobody names a cell whose replicas are all down, and a resumption skipped its event. The time now also
stands still while as many members as a cell has replicas have failed after it, unless they share one
power domain. Gossip carries the time of each failure, so a node on which the subscriber resumes decides alike.
Counting every member that is down would stop the time for good on a site with five dead boards.
Listing the directory would be exact, but reads every cell's entry, and may itself have no majority.
A cell whose creation reached only three replicas, which then all fail, is not covered.

Swarm time goes back by some seconds when all nodes restart. An independent check found that a new pattern
subscription then got one-shot commands from before the restart. Restarting from a lease would make the swarm's
time jump at every quick restart of one node. Calendar time already never decreases, so a pattern also
excludes the stored events from before its calendar start.

That failed after a staggered outage: a node's calendar lags until the nodes that ran last return. Noting each
cell's version when the interest arrives would lose the events that a returning cell commits before then.
So a one-shot command stores its instant on a [timeline](swarm-clock.md), as does a pattern's start. A command
whose minimum age exceeds the pattern's maximum age is dropped. If its age has no upper bound, its replicas may
have been down since before the start, or partitioned and then restarted. No node can tell which, and a repeated
dose is worse than a reported loss, so it becomes a gap. The host's bounds count too, because the subscribing
node may not yet know a new timeline. `Last-Event-ID` holds only a swarm time, so an HTTP resumption lacks this check.

An independent check lost a one-shot command of a resumed MQTT session. The session had discarded an outdated
value and requested its cell's current values, while a partition delayed the host's listing. That read was the
pattern's first of the cell and began at the present, so the cursor passed the command. It now begins at the
pattern's start. Waiting for the listing instead would delay the current values for as long as the partition lasts.

## Current values

A 257th event name used to evict the oldest current value, which could be a relay's "off". Reporting
the eviction would not have brought the command back, so the run fails instead. A full cell can still
replace each of its values.

The rest of this section describes 0.3.0, and was a mistake: see [fallbacks](fallbacks.md).

An event is linked to the one-shot timers of its run by their common version. A link by timer name
would also cover a run that extends a timer without emitting. But a timer that sets itself again is
always pending, so after an outage it would withhold a value for which no timer was ever late.

The first version withheld a value for good from a relay that subscribed while an outage's length was
still unknown. That is the usual order on a large site, where a cell has its majority long before most
boards have set their clocks. Nothing commits when the length becomes known, so there is nothing to
push. A subscription that was denied a value therefore reads again, at intervals that grow to 60 s.
That alone delayed an "off" by up to a minute, and reading every second would cost 2,000 quorum reads a
second for as long as the outage stays unmeasured. So two triggers restart the intervals: an empty
segment, which a host pushes when a withholding timer ends, and a change in what the node's clock knows.
A QoS 2 session stores which value it was denied. Its position cannot tell, because later events pass that value.

## Links without keep-alives

The keep-alives above were 240 of a node's 650 packets per second on 120 boards, and grew with the swarm.
Each of their jobs now has another source:

| Failure | Detected by |
| --- | --- |
| The host stops | Its replicas take over on gossip's report, and the new host announces itself. |
| A peer restarts before anyone suspects it | Its boot count in gossip, which starts a probe. |
| Only the path from host to subscriber is broken | The host, when a push gets no answer. It tells the subscriber through a random third node, and the subscriber polls. |
| The host discards an overflowing link | It repeats its new session until the subscriber answers. |
| The subscriber's node is isolated | One probe per second, to each link in turn. Each failure starts six more. Gossip alone marks only 32 peers per second. |

Two nodes used to have a link in each direction, with two tables, two kinds of frame and a reset message.
They now share one link. It was not merged with the retransmission of peer calls: a call may run twice and
has no order, so a link over calls would keep its sequence numbers, and the protocol crate cannot call the runtime.

Messages that one node received in 10 s, at 33 messages/s per board on 30 boards (a temporary counter, one node of one run):

| Kind | Count |
| --- | --- |
| `Accept` and `Accepted`, with batches and gap reports | 2,466 |
| Requests and replies | 593 |
| Gossip | 58 |
| Peer monitor | 56 |
| Subscriptions, pushes included | 27 |
| Clock | 18 |
| Read confirmations | 13 |

So 95% of what remains is the messages themselves and their replication.

`device-site` with `scale_factor=0.16` (48 boards), on 8 cores of a 32-core VM that other runs shared:

| Build | Packets per message | CPU quota used |
| --- | --- | --- |
| With keep-alives, two runs | 15.2; 15.2 | 25%; 39% |
| Without, and with neighbors, two runs (the first was profiled) | 10.5; 10.5 | 44%; 34% |
| The same, nearly idle | 17 per second | 3.4% |
| Also with batched wake-ups, one run | 10.2 | 24% |

The packet counts repeat. The CPU figures vary more between runs than between builds, so they show no gain from
this change alone. The guess that periodic work is a large fixed cost was wrong: gossip, maintenance and the
monitors together take 3.4% of the quota, and so were left as they are. The rest comes with the messages.

## Many large patterns

200 patterns over 5,000 cells took 165 to 278 MiB, and stalled their node. Each pair of a pattern and a cell
had a catch-up. Each new pattern also made every host announce its cells again, to all patterns.

An unread cell now takes 25 bytes, and becomes a catch-up only when a read can start and its subscriber keeps
up. Evicted batches and unavailable cells return to that form. A listing is addressed to one pattern, and a
host creates it only when its link has drained. Above 12 MiB, the newest large pattern is refused. Refusing
the largest would have let each newcomer, which is still growing, displace an established subscriber.
The same load now peaks at 32 MiB, and `/healthz` waits for 0.1 s of the node's CPU time (one run, test build).
By the budget, about half of the 200 are refused. Sharing one cursor per cell among patterns could serve all, but was not
built: slow subscribers still need their own, and therefore the budget.

## Measurements

`cargo test --workspace --test scripted subscriptions::idle -- --nocapture`, 3,000 subscriptions on one
node, 64-bit, without allocator overhead, before the [compact layout](mqtt-sessions.md#memory):

| | |
| --- | --- |
| Protocol memory per subscription | 151 bytes |
| The same with the route cache and request tables, which calls share | 198 bytes |
| Requests while idle | 0 |
| Protocol messages among all ten nodes in 10 s | 1,018 bytes |
