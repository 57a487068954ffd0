# Commands to many subscribers of one cell cost twice the CPU

## Status

Partly fixed. The writes remain, as a cost of the delivery log.

## Found by

An independent model tester of the fixes.

## Symptom

With 1,200 persistent subscribers of one cell, commands with an expiry of 2 s expired.

## Cause

Each subscriber writes the cell, and each write scanned the deliveries of all clients.

## Fix

The cell counts its deliveries, holds 8,192 instead of 1,024, and evicts 1,024 at once.

## Cost

Up to about 550 KiB in a cell.

## Test

None measures the CPU time.
