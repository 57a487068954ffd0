# K1: witnesses lost their evidence in a power loss

## Status

Fixed, except for the last second. Closing that would need a witness's sync before each acknowledgement.

## Found by

A review of the design ([rollback witness](../rollback-witness.md)).

## Symptom

A rollback went undetected if all its witnesses had lost power within 60 s of it.

## Cause

Observations were stored with the clock, every 5 to 30 s on average.

## Fix

A changed witness table is written at once to `evidence-0.dat` or `evidence-1.dat`, alternately and in place. After a
burst of eight, writes are limited to one page a second. A page holds about 150 observations.

## Cost

Up to one sync and 4 KiB a second, or 0.35 GB a day, on a node whose peers write. Earlier releases ignore the two files.

## Test

`evidence_of_a_rollback_survives_a_power_loss_of_the_witnesses` in `tools/simulator/tests/simulation/disks.rs`.
