# Two cells that answered each other deadlocked after a partition

## Status

Partly fixed. Open for cycles of three or more cells, for responses that are larger than their requests or go to a further cell too,
and for outboxes that final one-shot timers have filled.

## Found by

An independent model tester of the core.

## Symptom

The timers of two cells sent each other requests through a partition. After the heal, no send between them was ever delivered.

## Cause

A timer may fill the outbox to 300% of the quota, and the run of a send waited above 200%. Each outbox could drain only after the other.

## Fix

A run that sends only to its source may fill the outbox to 320% while that source defers this cell's sends. Repeating timers and
callbacks cannot reach that level.

A first version gave that quota, and one above that of final timers, to every send once any destination deferred. It covered longer
cycles, but [took the reserve of `stop`](forwarded-sends-take-timer-reserve.md). No fixed quota covers larger responses.

## Cost

Responses to a deferring cell can leave a `stop` a reserve of 51 sends to it, and repeating timers none.

## Test

`cells_that_answer_each_other_drain_the_outboxes_that_their_timers_have_filled` and
`known_issue_cells_deadlock_if_their_responses_exceed_the_reserve` in `scripted/sends.rs`.
