# A run that changed over 12,500 keys was repeated for ever

## Status

Fixed. Release 0.4.0 did not have it.

## Found by

An independent model tester of the core.

## Symptom

With no fault, such a call or migration always got `unavailable`. Such a timer blocked a later `stop`.

## Cause

A finished run that waits to be applied is charged to the budget of withheld replies, at 160 bytes a write. Above 2
MiB it left no room for its own reply, so it was discarded and ran again.

## Fix

A host's admission of a reply does not count the outcome which that step releases.

## Cost

None.

## Test

`deferred_outcome_above_the_reply_budget_commits`.
