# A resent command passed an earlier value

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A cell emitted the value `tank` and the command `dose` while the link was dead. After its reconnection, the device got `dose` first.

## Cause

The record's commands were at the head of the queue, and it holds no values.

## Fix

The read that verifies such a command also queues the earlier current values of its cell, and values are inserted before it by their tokens.

## Cost

None.

## Test

`test_resends_a_command_after_the_earlier_values_of_its_cell` in `tests/mqtt/test_delivery.py`.
