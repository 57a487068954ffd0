# Slow calls to many cells were never refused, and all timed out

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

200 clients each called their own cell of one host, with a handler of 100 ms. All of 808 calls ended as `unavailable`, while the host ran and committed them too late.

## Cause

A host's admission looks at the cell's own queue, which was empty. The calls waited in the engine, whose queue was 20 s long and knew no deadlines.

## Fix

A call may wait in the engine for half of its remaining time, of which the short worker gets half. It then ends as `overloaded`, without a run. Timers and sends have no such limit.
In three runs of the tester's script on saturated machines, no call was `unavailable`: 91, 35 and 234 succeeded, of 95, 37 and 252 committed runs, and the others were refused.

## Cost

A burst of slow calls that needs over half of their timeout now has refusals, which the clients repeat.

## Test

`calls_that_have_waited_for_too_long_are_refused_without_a_run` (engine) and `call_that_the_engine_refuses_is_overloaded_and_may_be_repeated` (scripted).
