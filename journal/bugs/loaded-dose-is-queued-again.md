# A QoS 2 dose ran twice after an outage of its session record

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A device got doses while its record had no majority, and lost its connection before it answered. After the outage it ran one dose twice, the second time
after a later stop.

## Cause

A connection without its record stores no position, but its open exchanges reach the record once that returns. The next connection loaded them, and also
read the same commands from the old position. Each copy took the logged packet ID, and was sent after the original's PUBREL.

## Fix

A connection remembers the commands that it has loaded, and its feeds skip them.

## Cost

32 bytes for each loaded command.

## Test

`test_a_command_that_reaches_the_record_without_its_position_arrives_once` in `tests/regressions/test_resumption_cancels_commands.py`.
