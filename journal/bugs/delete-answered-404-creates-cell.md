# A DELETE that gets 404 leaves a deleted cell

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

After such a DELETE with a message ID, the name has version 1, inspection shows a deleted cell, and another DELETE
succeeds. No data is lost.

## Cause

The [stored outcome](delete-answered-404-runs-later.md) needs a cell.

## Fix

The value gets a marker of absence. While it is set, reads report version 0, inspection and the state answer 404, and another
deletion stores `unknown_cell` too. The first write removes the marker and keeps the stored outcomes.

## Cost

The name keeps its dormant replicas, so listings of deleted cells and backups include it, and `restore` refuses such a swarm.

## Test

`tests/regressions/test_repeated_deletion.py`.
