# In an outage, a will ran twice, or after a DISCONNECT

## Status

Fixed in fe338ba.

## Found by

The authors.

## Symptom

A will ran twice if its node was paused during the claim. A will ran although its client had sent DISCONNECT before
the claim completed.

## Cause

The provisional epoch could differ from the one that an unanswered write had stored, so a sweep and the node used
two message IDs. A claim that failed after its write left the will in the record.

## Fix

A provisional connection keeps the epoch of its last write. After a failed claim, a DISCONNECT reads the record and
removes its own will.

## Cost

None.

## Test

`test_runs_the_will_once_after_a_claim_without_an_answer` and
`test_discards_the_will_at_a_disconnect_before_the_claim` in `tests/mqtt/test_outages.py`.
