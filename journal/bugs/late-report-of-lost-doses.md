# Lost doses were reported 18 s late

## Status

The late report is fixed. The loss is [the cancellation without a record](resumption-cancels-queued-commands.md).

## Found by

A recorded history under faults.

## Symptom

A device reconnected three times during a partition and the failure of three of seven nodes. It got a later dose,
but not seven earlier ones. Their `event_gap` came 18 s afterwards.

## Cause

A connection without its record cancelled commands by raising their cell's floor. It reported them only when its feed read them again, after the
record had returned. The value that passed them had no `cell-event-gap`. The test shows that; the original history was not kept.

## Fix

The connection reports each cancelled command before it queues the value. If it cannot tell that the session had subscribed to any of them, it
reports one gap for the cell.

## Cost

That gap can be false: a session without a readable record may have had no such command queued. A later connection can report the same commands again.

## Test

`test_a_cancellation_at_a_minority_is_reported_before_its_value` in `tests/regressions/test_resumption_cancels_commands.py`.
