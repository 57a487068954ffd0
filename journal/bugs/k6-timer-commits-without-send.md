# A timer committed without its send

## Status

Partly fixed: for a destination that completes sends. For a stalled one, [the timer commits and the excess send is reported as
failed](full-outbox-blocks-stop.md): with bounded storage, the only alternative is to stop the timer.

## Found by

The documents of 0.4.0, which described it.

## Symptom

A timer that sent faster than its destination ran counted 240 sends in its state, and 98 arrived.

## Cause

Beyond three times the outbox limit, a timer's run committed and its excess sends failed. That kept a dead destination from
delaying a pump's `stop`, but broke the atomicity of a run.

## Fix

The run fails with `outbox_full` and is retried. A one-shot timer that does not set itself again has a further 256 sends and 64 KiB
per destination, so a repeating timer that has filled the outbox does not delay a `stop`. The run is parked like any other
failure: otherwise a `start` could follow its `stop`.

For a stalled destination, no fix exists. A periodic timer makes any number of different sends in an outage of any length, and a cell stores a
bounded number. From some firing on, either the run does not commit, so a dead log cell holds back a pump's regulator, or it commits without
the send. Release 0.4.0 promised the second.

## Cost

A timer that sends faster than its destination runs is slowed to that rate.

## Test

`timer_commits_only_with_its_sends_and_leaves_a_reserve_for_a_final_timer` in `scripted/sends.rs`.
`known_issue_timer_commits_without_its_send_to_a_stalled_destination` there shows the rest.
