# An endless Wasm loop gave `unavailable`

## Status

Not reproduced.

## Found by

Recorded before 0.4.0.

## Symptom

A call of an endless loop ended with `unavailable` instead of `handler_trapped`. In two attempts it ended with `handler_trapped`, after 1.2 s and, on a
loaded machine, 2.8 s.

## Cause

The limit is 2 billion units of fuel, not a time. A CPU that needs over 5 s for them reaches the call's deadline first, when the outcome is indeed unknown.

## Fix

None. A retry with the same message ID gets the error. A time limit would fail correct runs on slow boards.

## Cost

None.

## Test

`test_retry_gets_the_error_of_a_wasm_loop_that_outlasts_its_deadline` in `tests/regressions/test_cell_runs.py`.
