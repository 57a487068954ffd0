# Slow retries starved a timer

## Status

Fixed.

## Found by

An independent model tester of cells, by reading the code.

## Symptom

With over 60 failed timers or callbacks that each reach the CPU limit, a cell's `stop` never ran.

## Cause

A due retry preceded every first attempt, and such retries become due faster than they run.

## Fix

Each retry gets at most one attempt before the timer that has waited longest. A failed callback gets none before a due one-shot timer.

## Cost

A timer can still wait for one attempt of each failed timer.

## Test

`slow_retries_do_not_starve_a_timer` in `scripted/timers.rs`.
