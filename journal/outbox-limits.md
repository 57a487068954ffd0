# Outbox limits and cycles of sends

## Problem

Release 0.5.0 had seven limits for one outbox, from 100 to 325% of a quota, a further rule for stalled
destinations, a timeout for contended publishes, and a table of limits for failed callbacks. Timers could fill
300%, and the sends that drain a cycle only 200%, so cycles deadlocked. Each deferral therefore carried a chain of
up to 17 cells. That left five open bugs: a growing cycle stopped, a long cycle or a hub stopped without a report,
a cycle took the capacity of timers, failed callbacks blocked later sends, and a resending `onError` stopped a timer.

A review proposed five levels (call 1, publish and repeating timer 2, send and callback 3, cycle 4, one-shot timer
4 and 256 sends), one age in place of the chain, and one table of callbacks. It had not been modelled.

## The simulation

`scripted/send_graphs` runs the protocol code on ten nodes. A graph has 1 to 23 cells with branches, self-sends and
cycles, up to four sends for each received one, callbacks that send, and load from calls, publishes and timers.
Partitions, power losses and pauses of hosts follow each other. Sends have 8 KB, so that about 100 fill an
outbox. Every cell counts in its own state what it sent, received and saw fail, and the checker compares those
counts once the graph is idle. Each cell also has eight `stop` timers and a repeating timer with small sends.

For more seeds: `CELLSWARM_GRAPH_SEEDS=0..1000 cargo test --test scripted random_graphs -- --nocapture`.

## What changed in the proposal

| Proposal | Fault | Found by | Instead |
| --- | --- | --- | --- |
| Timers and publishes have a lower level than sends | Backpressure keeps an outbox at the level of sends, so a timer loses every send. That is the very regression to fix. | Reasoning; mutation `omit_outbox_reserves` shows it | A reserve for each kind of run, recorded in the stored send. It also replaces the rule for stalled destinations and the timeout of publishes. |
| One-shot timers reach the level of cycles | A ring that they fill has no capacity left, and loses sends although it does not grow. | Reasoning; `timer_takes_cycle_limit` | Level 3 and a reserve |
| Every one-shot timer commits | A timer that sends in bulk lost sends where 0.5.0 waits, and it shared its reserve with `stop`. | 2 of the first 12 seeds | With over 8 sends to one cell, it is treated like a callback. |
| A send fails at level 4 | The fastest cell of a ring gets there while others have capacity. | Reasoning; `ignore_cycle_headroom` | It fails only if no cell of the cycle has any. |
| A callback is deferred into the table | Behind a slow destination, the table would drop working callbacks. | Reasoning; `ignore_waiting_callbacks` | Waiting callbacks hold back the outcomes of their own destination. |
| An age of 5 s proves a cycle | See below | | A probe |

## Finding a cycle

| Option | Result |
| --- | --- |
| A chain of cells (0.5.0) | Its size bounds the length of a cycle. |
| The age of the last progress at the end of the chain | Each hop repeats a deferred send once a second, so the age grows with the length of a chain too. A false proof loses sends. |
| A hop count and one named send, replaced at powers of two (Brent) | Never false. But the count survives each resolution, so a probe that named a completed send stayed for twice as long each time. A hub of ten cells and 1 of 12 seeds stood still for over 150 s. |
| **The named send with the greatest rank (after Mitchell and Merritt)** | Never false, and a newly deferred send displaces an outdated probe at once. |

The probe names a send, not an edge. If it returns while that send still waits, nothing on its path can have moved, so
no timeout is needed.

A remedy first applied to one pair of a source and a destination. A growing hub of ten cells then needed a proof for
each pair. It now applies to any destination that is itself deferred.

## Costs and what remains

- A repeating timer stores 2,560 sends for an unavailable cell, in place of 3,072. A publish gets 2,560 in place of 1,536.
- Failed callbacks no longer refuse calls. Beyond 1 MiB they are dropped, with a report.
- A cycle that does not grow can still lose sends if timers keep adding to it from their reserves while other cells fill
  it too. A ring of four cells with four feeders did. Timers that never wait and bounded storage leave no alternative.
- A saturated cycle moves about one quota per second, because a deferred send is repeated once a second. The slowest
  graph took 859 s for 28,000 sends of 8 KB. A destination could tell its sources when it has capacity.
- A further kind of destination, such as an HTTP endpoint, can have its own `OutboxUsage`. It returns no probe, so it is
  the end of a chain.
