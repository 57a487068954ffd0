# `recover` took healthy cells that were moving for lost ones

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

Boards had just been added, and one link failed for 3 s. The dry run listed healthy cells. With `--apply`, such a cell restarted in a new
generation, which ended an "on" that had an hour left.

## Cause

The members answer a survey at different times. The early ones had records of one epoch, and a late one had a tombstone that named the next.
So the latest epoch seemed to have no record.

## Fix

A cell is lost only if two consecutive surveys find it lost in the same epoch. A tombstone is written after a majority of a later epoch has the
record, so a survey that begins afterwards finds such a record, or a still later epoch. In that case the survey is repeated.

## Cost

One more survey of each shard that has a lost cell.

## Test

`tests/regressions/test_recovery_survey.py`.
