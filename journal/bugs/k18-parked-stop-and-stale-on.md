# A failed `stop` was parked, and an "on" was sent again after an outage

## Status

Partly fixed. A `stop` that the cell cannot tell from a `start` is still parked. An "on" without an expiry is
still current after an outage of unknown length, or while its `stop` fails.

An independent model tester of the fixes found a regression of 1332db0, which is open: once a later one-shot timer has run, any event or
send of the cell, even unrelated telemetry, parks a failed `stop` (`park_overtaken_failures`), and the pump stays on. 0.4.0 parks that `stop` too,
and `retry: "always"` avoids it.

## Found by

The documents of 0.4.0, which described both.

## Symptom

A `stop` with default options failed once, an unrelated `report` timer succeeded, and the pump stayed on. After an outage, a relay
got "on" although the `stop` of that dose was overdue.

## Cause

Every later one-shot timer parked every failed one. Timers and requests alternate, so a subscriber's read could precede an overdue timer.

## Fix

A one-shot timer stores hashes of the keys, event names and destinations that the run that set it changed, and then the calls and
changes of later timers. Its retry commits if those have made no event or send, it completes the former run, and dry runs show that it commutes with the later timers
([the rule](../../docs/timers.md#failed-timers)). A first version compared only the hashes. It parked a `stop` that wrote a further
key, shared one state object with the later timer, or followed a timer that changed nothing.

A new host runs the timers that
became due before its start ahead of any read of events.

Rejected:

- Retrying always by default runs a failed `start` after its `stop`.
- Comparing only the retry with the later timer does so too, if `start` emits `open` and `stop` emits `close`.
- Comparing the names of all three runs' outputs [did so too](retried-start-follows-stop.md).
- Letting a retry without an output write a new key [ran a `start`](late-start-follows-stop-again.md) that wrote `startedAt`.
- Ending every value without an expiry in an outage also ends a light's "on" and a pump's "off", which a restarted device needs.
- Withholding a value whose run set a timer was the rule of 0.3.0. It also withheld an "off" that schedules the next cycle.
- Holding later timers until the failed one succeeds keeps the order, but a broken `report` then holds back `stop`.
- Repeating the later timers after the retry ends with the pump off, but repeats a dose.

No complete rule exists. Let a call emit `a`, a failed timer `b`, and a later timer `c`. If these mean open, close and report, the
retry must run. If they mean planned, open and close, it must not. The two programs differ only in names, and only their routes and
devices give those a meaning. Such a timer is parked and reported, as in 0.4.0; `retry: "always"` supplies the missing fact. Likewise,
"on" and "off" without an expiry differ only in their payloads.

The same holds for parking only at an output whose name the failed timer or its setter uses. Let both emit `valve`, a later timer write a
key, and a call then emit another event. If that event is `telemetry`, the retry is a `stop` and should run. If it is `close`, the retry is a
`start` and must not. Two tests run this one program with both sets of names. Parking is the documented default, and is reported.

## Cost

Up to 2 KiB in a one-shot timer without `retry: "always"`, after the fields that 0.4.0 stores, and up to 17 dry runs for its retry. A failed
timer can show as retrying until the retry that parks it.

## Test

`tests/regressions/test_late_timer_retry.py`. In `scripted/timers.rs`: `failed_stop_is_retried_after_an_unrelated_timer`, `failed_start_is_parked_if_it_could_undo_the_later_timer`,
`timers_that_became_due_in_an_outage_run_before_a_read_of_the_current_values`,
`failed_stop_is_retried_although_it_writes_a_further_key_or_the_later_timer_changes_nothing`,
`failed_start_is_parked_by_a_later_output_with_another_name`, `known_issue_failed_stop_is_parked_by_telemetry_after_a_later_timer`,
`known_issue_failed_stop_is_parked_by_a_timer_that_writes_the_same_key`,
`known_issue_failed_stop_is_parked_if_its_event_has_another_name_than_that_of_its_dose` and
`known_issue_on_without_an_expiry_is_current_after_an_outage_of_unknown_length`.
