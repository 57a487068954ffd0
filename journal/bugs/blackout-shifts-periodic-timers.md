# A blackout changed the phase between two periodic timers

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

`off` followed `on` by 500 ms in a period of 4 s. After a blackout without clocks it preceded `on` in every cycle, so the valve stayed open.

## Cause

A period that began after the last stored clock reading counted from the restart, and the others from that reading. A timer's first
firing after the outage also dropped its old start, so a later measurement of the outage moved only the timers that had not fired.

## Fix

Periods lose the same progress as [all other delays of their cell](outage-reverses-delays.md). A firing advances both the old start and the resumption.

## Cost

Up to 25 bytes per periodic timer.

## Test

`periodic_timers_keep_their_phases_through_an_outage_and_its_later_measurement` in `scripted/timers.rs`.
