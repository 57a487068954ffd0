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
| Every one-shot timer commits | A timer that sends in bulk lost sends where 0.5.0 waits, and it shared its reserve with `stop`. | 2 of the first 12 seeds; then 4 of 800, which spread large sends over several cells | With over 8 sends to one cell, or over 16 KiB, it is treated like a callback. |
| A send fails at level 4 | The fastest cell of a ring gets there while others have capacity. | Reasoning; `ignore_cycle_headroom` | It fails only if no cell of the cycle has any. |
| A callback is deferred into the table | Behind a slow destination, the table would drop working callbacks. | Reasoning; `ignore_waiting_callbacks` | Waiting callbacks hold back the outcomes of their own destination. |
| An age of 5 s proves a cycle | See below | | A probe |

## Finding a cycle

| Option | Result |
| --- | --- |
| A chain of cells (0.5.0) | Its size bounds the length of a cycle. |
| The age of the last progress at the end of the chain | Built on the final limits and reserves, it lost sends in four fixed graphs that do not grow: rings of 2, 4 and 20 cells, and a hub. An age does not tell whether another cell of the cycle has capacity. The age also grows along a chain, by up to a second for each hop. I expected that to lose sends too, but chains of 6 to 24 cells lost none. |
| A hop count and one named send, replaced at powers of two (Brent) | Never false. But the count survives each resolution, so a probe that named a completed send stayed for twice as long each time. A hub of ten cells and 1 of 12 seeds stood still for over 150 s. |
| **The named send with the greatest rank (after Mitchell and Merritt)** | Never false, and a newly deferred send displaces an outdated probe at once. |

The probe names a send, not an edge. If it returns while that send still waits, nothing on its path can have moved, so
no timeout is needed.

A remedy first applied to one pair of a source and a destination. A growing hub of ten cells then needed a proof for
each pair. It now applies to any destination that is itself deferred, and that hub drains in 68 s.

Neither losing option was committed. The age is the probe with the time of the last progress as its rank.

## Results

| | 0.5.0's rules | Now |
| --- | --- | --- |
| A growing ring of three cells | Stops | Drains; its timers lose no send |
| A ring of 20 cells | Stops without a report | Drains without loss |
| A hub of seven cells | Stops | Drains without loss, as does one of ten |
| `stop` beside a full outbox | Waits, in four of the fixed graphs | Never waits |
| Seeds 0 to 799 | Not run | All pass. Of 1.52 million sends, 39,613 failed in growing cycles, and 29,468 sends of timers and callbacks failed at their source. |
| Sends/s, one pair of cells | 13,637; 13,206; 23,119 | 15,635; 18,592; 16,595 |
| Sends/s, 16 pairs | 29,101; 40,275; 49,435 | 51,331; 46,520; 52,840 |

The rates are from `print_send_rate` of `tests/benchmarks/clients.py`, for 4 s each, with five nodes on six cores of a busy
machine, in alternating runs of 83e167f and f3fe2ea. The ranges overlap, so they show no change.

## Costs and what remains

- A repeating timer stores 2,560 sends for an unavailable cell, in place of 3,072. A publish gets 2,560 in place of 1,536.
- Failed callbacks no longer refuse calls. Beyond 1 MiB they are dropped, with a report. That includes the outcomes
  that 0.5.0 held back: of 98 failed callbacks and 102 waiting sends with replies of 8 KB, 130 callbacks remained after an
  upgrade with the broken code. [A later check](sends-check.md) exempted the callbacks of such sends.
- A cycle that does not grow can still lose sends if timers keep adding to it from their reserves while other cells fill
  it too. A ring of four cells with four feeders did. Timers that never wait and bounded storage leave no alternative.
- A saturated cycle moves about one quota per second, because a deferred send is repeated once a second. The slowest
  graph took 859 s for 28,000 sends of 8 KB. A destination could tell its sources when it has capacity.
- A further kind of destination, such as an HTTP endpoint, can have its own `OutboxUsage`. It returns no probe, so it is
  the end of a chain.
