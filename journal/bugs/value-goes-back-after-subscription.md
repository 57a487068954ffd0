# A new subscriber got an older value after a newer one

## Status

Fixed. The original history was not kept, so it is not proven that it had this cause.

## Found by

A recorded history under faults.

## Symptom

An MQTT subscriber got version 2 of a value as retained, and version 1 six seconds later. In the same history, a new
pattern stream skipped or repeated events.

## Cause

A pattern followed a cell from version 0, without a read, in two cases:

- It got the push of the cell's first events. That push can be meant for another subscriber of the node, and be delayed by a broken link.
  A session that had got ON and OFF elsewhere then got both again.
- A host listed the cell as having no events. That host can be deposed. A resumed pattern then got all stored events, whatever its position, and
  a new one got no current value.

## Fix

A listing of version 0 is ignored. A first push causes a read from the pattern's position if it precedes its host's listing, or the pattern's creation.

## Cost

One more read of such a cell. A resuming pattern gets only the stored part of a burst that is a cell's first output.

## Test

`test_a_resumed_wildcard_gets_no_replaced_value_from_a_delayed_push` in `tests/regressions/test_delivery_faults.py`;
`pattern_gets_no_replaced_value_from_a_delayed_first_push` and `pattern_gets_the_current_value_after_a_deposed_host_lists_no_event` in the scripted suite.
