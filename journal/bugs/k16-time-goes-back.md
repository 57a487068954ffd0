# A cell's time went back after a failed run or a read of an absent cell

## Status

Fixed, after the release of 0.4.0.

## Found by

The documents of 0.4.0, which listed it as a defect.

## Symptom

A run could read an earlier time than a failed run before it, or than a read-only call before the cell existed.

## Cause

Neither stored the time that it had read.

## Fix

A failed run that has read the time stores the cell's floor too. A read of an absent cell takes its time from the directory cell, which keeps one
floor for its absent names, and a new cell starts with that floor.

## Cost

A read of an absent cell that uses the time runs twice, and can make its directory write once in 10 s.

## Test

`time_of_a_failed_run_survives_a_failover` and `time_of_an_absent_cell_never_decreases_through_its_creation` in `scripted/calendar.rs`.
