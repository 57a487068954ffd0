# Causes

## Problem

Nobody could say why a dose had happened. A handler did not see its caller, an ID had to be passed by hand through four
cells, and two readings that were queued 20 s apart got times in the same second. A token could also call a pump's `stop`.
The main job's bytes and CPU time are at their limit, so a type that does not use this may pay nothing.

## Who pays

| Option | Cost for a type that does not use it | Verdict |
| --- | --- | --- |
| Every call carries a cause | 16 bytes and the token's name in each request, send and timer, and 8 in each event. Half of the bytes are random, so the patches of a bundle cannot shorten them. | No |
| The host derives the ID from the message ID | Nothing in a request, but the same in sends, timers and events. No caller and no time of arrival. | No |
| A swarm tracks all calls once one type reads the message | The same, in any swarm with a doser | No |
| A type declares it | Nothing, but `cell.message` silently lacks its caller until the user finds the switch | Only as an override |
| `deploy` finds the read; a tracked message stays tracked in any type | Nothing | Chosen |

Wasm shows the read exactly, as an import. For a script, my first rule was any `.message`, which also matches every `error.message`
and every `onError`. The rule is now narrower, and a read that it misses fails with advice instead of returning a null caller.

## Absence takes no byte

| Where | How |
| --- | --- |
| A request | The cause and the expiry share one optional box, where the expiry alone was. |
| An event | Its last field was a boolean. It is now a tag with four values, two of which an ID follows. Stored events decode unchanged. |
| A stored send or timer | An optional suffix of the entry |

The golden bytes of requests, events and values did not change.

## What is inherited

The caller and the time of arrival are inherited with the ID. A doser gets its reading through the bed's send, and its derivative needs the time of the
reading, not that of the send. `source` and `kind` tell the last step. An event has only the ID, because events are the most numerous.

The engine returns the cause with a run's outcome. So a chain can start inside a run, when a handler reads the message of an
untracked send, and the protocol needs no knowledge of which types track. A prepared run is used only for an equal message.

## After a reset

After `client reset-sequence`, an equal reading had the old one's ID. The ingress computes the ID, for the audit log and the reply's header, and only the cell knows of resets.

| Option | Verdict |
| --- | --- |
| A random ID for each attempt | A retry's header and audit entry would name a run that never happened, unless each stored reply kept 8 more bytes |
| A count of resets in the catalog | It grows with every replaced sensor, a cut-off room could not reset, and a node with an older catalog would still repeat the ID |
| The host refuses an outdated count, and the ingress repeats the call | A second round trip for every reading of a replaced sensor |
| **The cell adds the sender's count to the ID, and the reply has the count** | It shares a varint with `is_duplicate`, so no golden bytes changed |

A cell has at most 4,096 counts, by the sender's ID modulo that. With one count for the cell, another sender's reset would change the header of a retry.
An audit entry is written before the run, and is corrected by the reply. One without a reply, as for MQTT, matches the 65,536 IDs from its own on.
The strip-loss test of `examples/room` found 719 IDs for 720 readings before this change.

## Private methods

The engine checks them, with the deployment that runs, and the ingress also refuses calls, so that they create no cell.
The error is `unknown_method`, not `forbidden`: no token helps, and MQTT already confirms that error against a fresh catalog before it drops a publish.

## Measured

The cost for types that use none of causes, [history](history.md) and [deferred replies](deferred-replies.md): main against main with the three commits reverted.
`quick` builds, five nodes on tmpfs, `bench --cells 200 --rate 1000`, alternating. Each figure is the CPU time in ms of all nodes and script
processes in 4 s, on cores shared with compilers. The machine has no instruction counters.

| Path | Without | With |
| --- | --- | --- |
| Binary protocol, Wasm | 2,697, 2,929, 2,358 | 2,520, 2,631, 2,406 |
| MQTT, TypeScript | 3,248, 3,366, 3,177 | 3,433, 3,296, 2,904 |

No difference shows, but this method would not show one below about 10%; [counts of instructions](unused-features.md) followed. The three features add 456 KB (1.2%) to the code of that build.

Median latency in ms of one call at a time (`tests/benchmarks/cell_features.py`, the same build, five nodes on one virtual disk, six reserved cores, one run):

| Call | HTTP (Python) | MQTT | Command |
| --- | --- | --- | --- |
| An untracked write | 1.5 | 1.5 | 13 |
| A tracked one | 1.2 | 1.5 | 18 |
| The same two with 100 KB | 2.1, 2.8 | Above its limit | 12, 16 |
| One sample; 256 samples | 1.5; 1.9 | 1.5; 2.0 | 16; 13 |
| A deferred reply through another cell | 3.2 | 3.2 | 15 |
| The same with a payload of 100 KB and a reply of 8 KB | 5.7 | Above its limit | 15 |
| Reading 1, 361 and 721 intervals of a series | 0.7, 3.7, 5.7 | | 7, 9, 10 |

The script now uses 60 KB, which MQTT accepts. On loaded cores, the three large calls then took 3.5, 2.6 and 3.6 ms over MQTT, and the small
deferred one 3.6 ms over HTTP.
