# Independent check of sends, callbacks and expiry

A model that had not written the [outbox limits](outbox-limits.md), the expiry of publishes or the
[interface fixes](interface-differences.md) read them against the manual, and recorded histories of real nodes.

## Promises

| Promise | Checked by | Result |
| --- | --- | --- |
| An acknowledged call or publish has one effect, and a refused one none | History | Holds |
| A send takes effect once, in order per destination | History | Holds |
| Exactly one callback runs, once, and `onError` means no effect | History | Holds there; faults 1 and 2 |
| Each timer firing takes effect once, with its sends | History | Holds |
| A publish does not run after its expiry | History, with a tolerance of 1.5 s | Holds |
| An upgrade, or a restore of a backup taken under load, loses and repeats nothing | History, from 0.5.0 and from this code | Holds there; fault 1 |
| A publish or timer loses a send only to a stalled destination | Reading | Fault 3 |
| Outside a cycle no stored send fails, and no graph stops | Reading, and the existing `send_graphs` | No fault found |
| A replay gives an expired event's fallback, or a gap | One probe of cell, pattern and filtered streams | Holds |
| A text method gets the same text by topic and by route | One probe of 11 payloads | Holds |

`tests/regressions/test_send_history.py` has six cells in a ring, six HTTP clients and one MQTT client. Sends have 6 KB,
so that outboxes reach the limit of calls. The faults are crashes of three of seven nodes, a partition, a pause and a blackout.
A run has 750 to 1,250 sends. The checker detects each of ten corrupted histories. No run refused a timer's send.

## Faults

| | Fault | Fix | Rejected |
| --- | --- | --- | --- |
| 1 | 0.5.0 held outcomes back behind failed callbacks. After the upgrade they arrived at once, and only 129 of 200 callbacks ran when the method was fixed. A restore did the same. | A cell stores the sequence of its first new send with a callback. Earlier sends keep the limits of 0.5.0, and their callbacks are never dropped. | An upgrade step: the loss needs no action, and a backup cannot be fixed beforehand. Keeping them without limit: 16,384 replies of 8 KiB exceed any value. |
| 2 | A waiting callback held back only its own destination. A hub that polls 200 cells and forwards to a slow one dropped callbacks whose handler was correct. | From 768 KiB of them all outcomes wait, except those of a large queue, for which they may be waiting. | One limit for all: the slow destination's own outcomes would wait, so it would count as stalled and lose sends. |
| 3 | Each stalled destination took half of what a reserve had left, so eleven took all of it. A call or publish that sent to a healthy cell then failed, and a timer lost that send. | Stalled destinations leave the last eighth. | The same for one-shot timers: a `stop` for an unavailable pump must be stored. |

Destinations that are not stalled yet can still fill a reserve in their first 5 s.

## Fixed afterwards

- The `onError` of a refused send is stored without waiting, because its timer must commit. Ten timers that were due together, with 256
  refused sends each, displaced callbacks that had not failed. From 256 KiB of callbacks that have not run, these now run first.
  Failing such a timer with `outbox_full` was rejected, because a later timer could park it. A threshold of 128 KiB was rejected, because
  a steady flow of outcomes reaches it and would starve the timers.
- `rmqtt-codec` reads the Message Expiry Interval as a nonzero number, so 0 closed the connection. The node now replaces it with 1 s.

## Changed tests

The changed counts in `scripted/sends.rs` and `test_full_outbox.py` follow the new limits, and the other changes follow documented behaviour. Exceptions:

| Test | Finding |
| --- | --- |
| `stalled_destinations_that_fill_the_outbox…` | It left the reserve of calls empty, and so missed fault 3. A second test fills it. |
| `test_callback_commits_beside_a_stalled_destination` | Unchanged, it no longer reached the limit of callbacks. It now makes 1,600 in place of 160. |
| `test_cycle_of_three_cells_drains_full_outboxes` | Its 2,250 sends per cell were below the new limit of 3,072. It now makes 4,500, and asserts that a timer has found its outbox full. |
| The demo's verification | It ignores gaps. A missing dose still fails its comparison with the relay. |
