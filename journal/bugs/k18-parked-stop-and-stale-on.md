# A failed `stop` was parked, and an "on" was sent again after an outage

## Status

Partly fixed. A later timer that changes nothing, or something that `stop` also changes, still parks it. An "on" without an expiry is
still current after an outage of unknown length, or while its `stop` fails.

## Found by

The documents of 0.4.0, which described both.

## Symptom

A `stop` with default options failed once, an unrelated `report` timer succeeded, and the pump stayed on. After an outage, a relay
got "on" although the `stop` of that dose was overdue.

## Cause

Every later one-shot timer parked every failed one. Timers and requests alternate, so a subscriber's read could precede an overdue timer.

## Fix

A one-shot timer stores hashes of the keys, event names and destinations that the run that set it changed, and then of those that
later timers change. Its retry commits if it changes one of the former and none of the latter. A new host runs the timers that
became due before its start ahead of any read of events.

Rejected:

- Retrying always by default runs a failed `start` after its `stop`.
- Comparing only the retry with the later timer does so too, if `start` emits `open` and `stop` emits `close`.
- Withholding a value whose run set a timer was the rule of 0.3.0. It also withheld an "off" that schedules the next cycle.

The remaining cases look exactly like those in which parking, or sending the value, is right.

## Cost

Up to 80 bytes in a one-shot timer without `retry: "always"`, after the fields that 0.4.0 stores. A failed timer can show as retrying
until the retry that parks it. A `start` can now run late if it changes what its scheduling run changed, and its `stop` changed only other things.

## Test

In `scripted/timers.rs`: `failed_stop_is_retried_after_an_unrelated_timer`, `failed_start_is_parked_if_it_could_undo_the_later_timer`,
`timers_that_became_due_in_an_outage_run_before_a_read_of_the_current_values`,
`known_issue_failed_stop_is_parked_by_a_timer_that_writes_the_same_key` and
`known_issue_on_without_an_expiry_is_current_after_an_outage_of_unknown_length`.
