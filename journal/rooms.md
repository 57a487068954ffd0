# A room that is cut off

## Problem

With [placement rules](../docs/placement.md), a zone has the majority of its own cells, but none of a system cell. Everything else treated a
minority as a fault: it released its floating addresses, sent its fallbacks, disconnected wildcard clients, and knew a session's filters only
if it happened to have a replica of the record. A device that resumes without its record is the normal case there, and that had three known wrong answers.

## What assumed a majority of the site

| Part | Now |
| --- | --- |
| Isolation | No majority of the site *and* none of the zone. "None of the zone" alone would disconnect clients of a node that reaches the whole site. A zone's majority is at least three, or a zone of one board would never be isolated. |
| Floating addresses | One election. An address may rank only one zone's nodes, and either majority is a quorum. With one election per kind of address, a room would have released the addresses without a zone, and its devices on them would have had no broker. |
| Patterns | Available with the zone's majority. Their checkpoint does not advance meanwhile. |
| Sweeps of sessions | They still need the site's majority. The site had ended the room's open connections and run their wills, so it now skips a node unless another of its zone answers. |
| Unrouted publishes | They waited for the catalog, and filled the client's window. A cut-off zone drops them after 10 s. |
| Witnesses | Half are from the zone. Of 32 among 300 members, a room of 20 had two on average. |
| Calendar time | Unchanged. A zone's wall clocks could verify its outage, but three wrong ones would then step the whole site forward at the heal, for good. |
| The clock's reference, readiness, the caches of the catalog and the modules, health, names | Unchanged. The tests below found no fault. |

## Where a room finds its devices' filters

| Option | Verdict |
| --- | --- |
| The record itself in the zone | Not built. It would also give QoS 2 publishes, UNSUBSCRIBE and all wills. But a client that changes zones needs a handover between two registers, the kind of state that the [last rewrite](delivery-cursors.md) removed. |
| CONNACK without a session, so that the client subscribes again | Not built. The client discards its half of each QoS 2 exchange. |
| A file on some boards of the zone | Not built. It needs its own replication and repair. |
| A copy in one system cell per zone | Built. In a swarm with zones, each connection costs a read of that cell, and a persistent one a further read and a write. That cost is not measured. |

## The consumer outranks every copy

| Attempt | Result |
| --- | --- |
| After any removal, the cursor passes each command that no filter selects | Wrong. Seed 828: a replaced connection still owned the consumer, and moved the cursor past the commands of its successor's new wildcard. It also cost a write per unselected command. |
| The consumer stores the session's last removals before an event passes such a command | Built. One write per cell and removal. A removal has a time, so a late one cannot harm a later filter. |

The simulation had hidden the bug: it gave a filter a new text after each removal. Without that, seeds 2,375, 6,645, 9,199 and 13,928 found a missing wake in the
new code. Seeds 15,297 and 20,781 had no UNSUBSCRIBE at all: a consumer kept a wildcard whose SUBSCRIBE had never reached the record. So a new wildcard of
a resumed session now counts as a removal. Seeds 0 to 39,999 then passed. The simulation has no outdated copy and no zone; `tests/regressions` has those.

A minority cannot keep queued commands and also honour an UNSUBACK that the other side has sent alone. So an UNSUBACK now waits for the filter's cells.

A wrong guess: that a connection always loads its record before its first filter. A new session has no entries to load, so its record did not name its zone, and an
UNSUBSCRIBE elsewhere left the zone's copy. The test of sessions after a reboot found that.

## Runs

The simulator cuts off one of three zones, or all, for an hour, with a reboot of two boards and one of the whole zone. It runs no MQTT.
The four tests on real nodes (15 nodes, 3 zones, cuts of under a minute) all failed on a build with placement rules but without this change, and then passed ten times each.
A first version of the control loop failed in 5 of 10 runs: its relays had wills, and their boards were killed just after their DISCONNECT. The
[independent check](rooms-check.md) found the cause.

## Changed tests

| Test | Change |
| --- | --- |
| `test_a_minority_sends_no_command_to_a_filter_that_may_be_removed` | It expected an UNSUBACK while the cell was cut off. It now expects none until the heal, and then no dose at the minority, for all 40 clients instead of one. |
| `test_a_cancellation_at_a_minority_is_reported_before_its_value` | Eight more filters evict the first from the consumer, or nothing would be cancelled. It again expects the reports after their node has failed: the consumer counts them. |
| Three known issues | Ordinary tests. That of the missed UNSUBSCRIBE also covers a device that is away, and expects no dose at all. |

## Open

- A wildcard's removal reaches a cell only through a connection that reads it. If the device leaves first and later repeats the filter without a current copy, it gets the
  commands from in between. No later event has passed them. A session with over 8 removed wildcards can also lose the order, if a copy or a consumer still has an older one.
- A [clean start on one side of a partition](bugs/k15-stale-connect.md) is unknown on the other. Only refusing it would fix that, and a relay with a clean session could then
  not reconnect in a cut-off room. Within a zone, its copy has the clean start.
- MQTT 3.1.1 publishes to other zones, and QoS 2 publishes of persistent sessions, wait and fill their client's window. Acknowledging them would lose data.
  A QoS 2 publish with a message ID needs no receipt, so it could skip the record.
- A wildcard's first QoS 2 command of a cell gets a single attempt without the record. Two connections that both lack the record could assign one block of packet IDs to two
  cells, and the client would discard a dose as a repetition. The zone's copy now assigns [spare blocks](spare-packet-ids.md).
- While a zone is cut off, each publish costs a read of its cell first, because the catalog may be outdated.
