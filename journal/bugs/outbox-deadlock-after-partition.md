# Two cells that answered each other deadlocked after a partition

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

The timers of two cells sent each other requests through a partition. After the heal, no send between them was ever delivered.

## Cause

A timer may fill the outbox to 300% of the quota, and the run of a send waited above 200%. Each outbox could drain only after the other.

## Fix

While a destination defers a cell's sends, the sends that this cell receives may fill its outbox to 320%, which timers and callbacks cannot reach.
If final one-shot timers have filled it further, they may use 335%. A send that causes one other frees as much as it takes, so a cycle always has capacity.

One limit above that of final timers was rejected: it would take the reserve of a pump's `stop`.

## Cost

Such a cell leaves a `stop` a reserve of 51 sends, in place of 256. Cells that multiply sends or bytes in a cycle still stop, as documented.

## Test

`cells_that_answer_each_other_drain_the_outboxes_that_their_timers_have_filled` in `scripted/sends.rs`.
