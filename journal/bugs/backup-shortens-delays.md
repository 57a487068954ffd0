# Delays elapsed between a cell's snapshot and its export

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

A pump cell had `start` due in 8 s and `stop` in 12 s, and received a send early in a backup of 22 s. After the restore,
they fired 35 to 75 ms apart.

## Cause

The send made the cell take its snapshot, but the delays were stopped only at the export.

## Fix

The snapshot puts each stopped delay into its undo log. Storing the snapshot's instant would be smaller, but a later
outage can make that instant incomparable with the delays' starts.

## Cost

A backup writes each cell's pending delays once more, with their payloads. The format is unchanged.

## Test

`delay_does_not_elapse_between_the_snapshot_and_its_export` in `scripted/backup.rs`.
