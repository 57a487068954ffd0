# A late `start` set the timer that its `stop` had cancelled

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

`start` failed, `stop` cancelled the periodic timer `pulse`, and the retry of `start` set it. The pump pulsed without end.

## Cause

The comparison of a retry with later timers ignored changes of timers.

## Fix

The retry may set no timer that a later one has changed. Without an event or a send, it may set only itself.

## Cost

Such a `stop` that schedules the next cycle is parked after an unrelated timer, as in 0.4.0.

## Test

`failed_start_is_parked_if_it_repeats_an_output_sets_a_timer_or_overwrites_a_key_of_its_stop` in `scripted/timers.rs`.
