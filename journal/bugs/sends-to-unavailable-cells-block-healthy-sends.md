# Sends to cells without a majority blocked sends between healthy cells

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

Forty cells of one node each sent 1,000 bytes to each of 100 cells without a majority. Other cells' sends of 1,000 and 4,000 bytes then took up to 8 s, and 3 of 8 were not delivered in 30 s.

## Cause

A suspended send held its part of the 1 MiB for committed work until its timeout, and was then submitted again. That pool is shared by destination, so many destinations filled it.

## Fix

While over half of the pool is in use, committed work for a cell without a majority ends at once with `unavailable`. A send stays in its outbox, which repeats it within a second.
In three runs of the tester's script, every send between healthy cells arrived within 0.4 s.

## Cost

After a heal, such a send starts up to a second later than a suspended one.

## Test

`sends_to_cells_without_a_majority_leave_memory_to_other_sends` (scripted).
