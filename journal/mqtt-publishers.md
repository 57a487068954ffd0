# Resends, wills and takeovers

Four faults of 0.3.0 were reproduced on the release binary. `tests/mqtt/test_outages.py` and `test_routes.py` cover them; six of those seven tests fail on 0.3.0.

## A QoS 1 resend on one connection

ESP-IDF resends an unacknowledged publish each second without reconnecting, and each copy took effect.

| Option | Result |
| --- | --- |
| Merge a copy with its pending original | Misses a copy that crosses the PUBACK, or that waits in the socket of a throttled connection |
| Remember every acknowledged publish | Costs memory on every connection, and always departs from the rule that a packet ID is new after its PUBACK |
| **Merge with the pending original, and remember up to 256 acknowledged ones for 10 s after a delay** | Chosen. A copy needs the DUP flag and the same topic and payload, so no first attempt is ever discarded. |

A copy gets no PUBACK of its own: the client could take it for the acknowledgement of a new publish with the same packet ID.

## A will that was never stored

A connection that is accepted without a majority has its will only in memory. Its task gave up after 10 s and left the will to a sweep, which could not know it.
The task now waits for the record, until the client connects to that node again. That also replaces the 60 s limit on recording a DISCONNECT.
Retrying the will's own calls for ever was rejected: after a partition it would report a device as offline that has long been connected to the other side.

## Session Taken Over without another connection

The epoch of a claim was the clock at its write. A write that landed just before the connection became provisional had a higher epoch than the provisional one, so the connection lost against itself.
The epoch now follows from the arrival of the CONNECT. Two other paths gave the same code: a sweep that ended the connection of a paused node, and an epoch stored before the swarm clock went back.
One read of the record before the DISCONNECT now tells all of them from a real takeover. The path through the clock is reasoned, not tested.

## Two cells on one topic

Comparing topic patterns as text misses `cmnd/{bed}` against `cmnd/7`, and refusing every overlap would forbid two events of one cell on one topic.
So the two patterns are unified into their most general common topic, and the routes conflict if they give it different cells. That topic is also the example in the error.

## Floats

serde_json's default parser can be wrong in the last digit. Its `float_roundtrip` feature is now on for the node, the CLI and the SDK. It adds 38 KB to each Wasm module.
