# An added wildcard filter can get one command from before its SUBSCRIBE

## Status

Open.

## Found by

The test of [T18](t18-commands-from-before-subscribe.md), in a full test run and then in 2 of 42 repeats.

## Symptom

200 cells emitted a command, a client added a wildcard filter at once, and later resumed its session. In each
failure it got exactly one of those commands.

## Cause

Not established. The start is compared in milliseconds on two nodes' clocks, so it is probably the last command, as
in [K10](k10-pattern-gets-earlier-commands.md). The test now reports the command's age, but 138 further runs did not
fail.

## Fix

Not attempted.

## Cost

None.

## Test

`test_resumes_an_added_filter_without_earlier_commands` in `tests/mqtt/test_delivery.py`. One earlier command is its
expected failure. Two, or a missing or repeated later command, still fail it.
