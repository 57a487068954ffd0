# A pause of the source counted as a stall of its destination

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

After all nodes were paused for 6 s, a timer with a full outbox committed without 8 to 54 sends to a working destination.

## Cause

The stall was measured from the last committed removal of a send, whether or not the source had run meanwhile.

## Fix

Each scan of the outbox adds at most 1 s, and nothing while a removal waits for the source's own commit.

## Cost

An outbox of 16 KiB or more is scanned every second.

## Test

`pause_of_the_source_does_not_count_as_a_stall_of_its_destination` in `scripted/sends.rs`.
