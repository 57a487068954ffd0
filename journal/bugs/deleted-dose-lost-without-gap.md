# A dose of a deleted cell is lost without a gap

## Status

Fixed by [one cursor per device](../delivery-cursors.md). One cause was found: only a dormant cell's last host named it to a resumed pattern, unless gossip showed that host as down, and the pattern's position then passed the deletion. Every replica now names it, from the filter's start on. The test is `test_a_deleted_dose_is_reported_although_the_host_of_its_cell_fails`. The sections below describe 0.5.0.

## Found by

Recorded histories under faults.

## Symptom

Three of ten histories lost such a dose, with the session record available.

## Cause

Not established.

## Fix

Not attempted.

## Cost

None.

## Test

None.
