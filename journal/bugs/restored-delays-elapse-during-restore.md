# Restored delays elapsed during the restore

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

A start was due in 15 s and its stop in 20 s. After a restore that took over 20 s, they fired 0.1 s apart.

## Cause

The import put each delay on the destination's clock, although the cell stays suspended until the last import.

## Fix

The import stops the delays, and the cell's resumption continues them.

## Cost

None.

## Test

`restored_delay_elapses_only_after_the_resumption` in `scripted/backup.rs`.
