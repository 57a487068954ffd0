# Packet IDs for a room that is cut off

## Problem

A QoS 2 exchange needs a packet ID that no other cell of the session uses, and only the session's record assigned them, 16 to a cell. Each resend retires one, because libmosquitto keeps
the second copy. In a cut-off room, a device that [kept disconnecting](once-in-order-check.md#packet-ids) ran out after about 8 backlogs, and a wildcard had none for a cell's first command.
Those commands got a single attempt, and some were lost with a report.

## Options

| Option | Verdict |
| --- | --- |
| Reuse resent IDs once a block is empty | Not built. libmosquitto would run the old dose again. |
| Draw a random block | Not built. Two cells could draw the same one, and the client would discard a dose without a report. |
| Larger blocks | Not built. They do not help a wildcard, and a session could have fewer cells. |
| The zone assigns blocks of the record, which imports the assignments later | Not built. It is a handover between two registers, and a zone's entry can be evicted. |
| **The zone assigns blocks of another range, each only once** | [Built](../docs/delivery.md#spare-blocks). Nothing needs to know their cells, so the record and the zone each store one range of numbers. |

The range was half of the IDs of QoS 1 publishes, of which at most 128 are in flight. A session with a QoS 2 filter costs one more write of its record and of its zone, once for each zone that it enters.
Other sessions cost nothing, apart from 3 bytes in a consumer and 3 in a zone's copy.

Replacing a block without the record would have lost its retired IDs, and the record can assign that block again. So the consumer keeps such blocks until the record has their IDs.

## Results

| Check | Before | After |
| --- | --- | --- |
| Simulation: connections that end within a backlog of 20 doses | Single attempts within 20 | None in 200 |
| 15 real nodes, 6 sessions: each dose is resent once in a cut-off zone | A single attempt for a wildcard's first dose, and for the 17th of a named cell | None |
| Simulation, seeds 0 to 39,999; half with a zone, a fifth with two topics | | No violation |
| `room_history.py` in one room, seeds 7103, 7112, 7113, 7116 and 7117; it now also requires every dose of a wildcard | [3 missing doses](once-in-order-check.md#histories) in six runs | None in 83,394 executions |
| The same with roaming devices, seed 7113 | | No violation in 6,138 executions. One device missed 14 doses, with reports that its filters were unconfirmed. |
| `device_history.py`, seed 7131, with and without the upgrade | | No violation in 21,205 executions |

The real nodes were debug builds on a loaded machine.

## A command with two topics

A connection that knew only one of two filters stored its exchange for that topic. While the cursor was held back, the next connection sent the other topic after a later command.
The simulation showed it as soon as a route could give an event a second topic.

A withheld placeholder for each command would have fixed that, at the cost of a wait and a false report for every dose in a cut-off room. The consumer instead stores up to which command its
writer has started all topics. That changes only together with an exchange, so it costs no write.

Once the cursor has passed such a command, its other topic has no report. The connection cannot know of the filter, and every command has a second topic: its built-in one. That is a known issue.

## A removed wildcard

Its removal reached only the consumers in the connection's memory. The record lists each cell that has had a QoS 2 command, with its block, so those now store it before the UNSUBACK too.

It remains for QoS 1, and for a cell with a spare or reclaimed block. Left to try: an entry in the record for each cell of a QoS 1 wildcard, which costs a write before each cell's first command;
or a read of every matching cell before the UNSUBACK, which for `cmnd/#` is 50,000 reads and waits for any cell that is down.

## A delayed message after a compaction

The [sender log](sender-log.md) turned a sender's recent messages into ranges at once, and a compaction kept only 1 or 64 ranges. A message that was delayed behind two later ones then got
`sequence_expired` within a second. A scripted test with 100 senders and 200 long replies showed it. A compaction now keeps one more range for each record that the sender has in the log, which bounds them.
It decodes the log once for that.

## Open

- A board without a zone has no second register, so 16 IDs must still last through an outage of the record.
- A session that begins in a cut-off room, or first enters it then, has no spare blocks. The zone cannot rule out that another has the same ones.
- A session has 1,024 spare blocks until its next clean start. A connection that ends while it moves 128 of them loses those. A zone gets none while the copy in the session's previous zone cannot be deleted.
