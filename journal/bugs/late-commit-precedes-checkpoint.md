# A checkpoint passed an event that committed later

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

Writes failed on three followers for 40 s. A pattern that resumed afterwards skipped a command from that time, without a gap.

## Cause

An event has the time of its run. Checkpoints waited only for nodes that gossip showed as down.

## Fix

A host reports its cell as [unhosted](unlisted-cell-repeats-or-loses-dose.md) once an event has been uncommitted for 2 s, or it has resigned.

## Cost

One read for each pattern and such cell in 4 s.

## Test

`checkpoint_does_not_pass_an_uncommitted_event_while_all_replicas_are_alive` in the scripted suite.
