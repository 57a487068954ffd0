# An added wildcard filter can get one command from before its SUBSCRIBE

## Status

Fixed for nodes whose clocks agree within 25 ms.

## Found by

The test of [T18](t18-commands-from-before-subscribe.md), in a full test run and then in 2 of 42 repeats.

## Symptom

200 cells emitted a command, a client added a wildcard filter at once, and later resumed its session. In each
failure it got exactly one of those commands.

## Cause

From the code: the filter started at the arrival of its SUBSCRIBE, and a command counted as earlier only if its swarm time was lower, in whole
milliseconds on another node's clock. The last command can be less than 1 ms older than the SUBSCRIBE.

## Fix

A filter that starts by the clocks starts one margin after its SUBSCRIBE, and its SUBACK follows one margin later. The margin is 25 ms plus three times
the width of the node's clock bounds, and at most 400 ms. The client's publishes wait as long, so it still gets the commands that they cause.

## Cost

Such a SUBACK takes at least 50 ms, during which the connection's events and publishes wait.

## Test

`test_resumes_an_added_filter_without_earlier_commands` in `tests/mqtt/test_delivery.py`, which again tolerates no earlier command.
