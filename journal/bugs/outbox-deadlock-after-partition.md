# Two cells that answered each other deadlocked after a partition

## Status

Fixed by the [new outbox limits](../outbox-limits.md). The rest of this entry describes release 0.5.0.

## Found by

An independent model tester of the core.

## Symptom

The timers of two cells sent each other requests through a partition. After the heal, no send between them was ever delivered.

## Cause

A timer may fill the outbox to 300% of the quota, and the run of a send waited above 200%. Each outbox could drain only after the other.

## Fix

A run may fill the outbox to 320% if the [wait chains](responses-take-timer-reserve.md) of its full destinations lead back to its own send.
Repeating timers and callbacks cannot reach that level. A run that forwards no more than it receives keeps the sum of the cycle's outboxes,
so one of them always has capacity. A cell whose stalled destination has such a chain is listed in `deadlocked_cells` of the status.

A first version gave that quota, and one above that of final timers, to every send once any destination deferred. It
[took the reserve of `stop`](forwarded-sends-take-timer-reserve.md). A second covered only two cells that send to nobody else.

No fixed quota covers larger responses. Sends keep their order, so all responses to a full outbox queue behind the other cell's requests, and
one request of a few bytes can cause 128 KiB of them. Failing a send to break the cycle would turn a delay, which a deployment ends, into a loss.

## Cost

The sends of a saturated cycle can leave a `stop` a reserve of 51 sends to its next cell, and repeating timers none.

## Test

`tests/regressions/test_send_cycles.py`, `scripted/send_graphs`, and `cells_that_answer_each_other_drain_after_their_timers_have_used_the_reserve`
in `scripted/sends.rs`.
