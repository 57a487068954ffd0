# Lost doses were reported 18 s late

## Status

Open.

## Found by

A recorded history under faults.

## Symptom

A device reconnected three times during a partition and the failure of three of seven nodes. It got a later dose,
but not seven earlier ones. Their `event_gap` came 18 s afterwards. A second run of that seed lost six without a
timely report. Commit 50b47cc lost 11, and reported them on time.

## Cause

Not established. It probably extends [the cancellation without a record](resumption-cancels-queued-commands.md).

## Fix

Not attempted.

## Cost

None.

## Test

None.
