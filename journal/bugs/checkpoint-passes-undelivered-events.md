# A pattern's checkpoint passed undelivered events

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

A pattern subscriber or wildcard session fell over 20 s behind, continued briefly, and reconnected. It lost stored doses, without a gap.

## Cause

The node had evicted the subscriber's queue, and read those cells again. A checkpoint waited only for reads that had begun over 5 s ago,
although a new read can return events of any age.

## Fix

A checkpoint does not advance while the pattern has any read pending.

## Cost

While reads follow each other without a pause, the checkpoint stands still, and a resumption repeats more events.

## Test

`checkpoint_does_not_pass_evicted_events_while_they_are_read` in the scripted suite.
