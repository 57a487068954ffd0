# A resumed pattern skipped a cell that only a failed majority knew

## Status

Fixed.

## Found by

Reasoning, in [subscriptions](../subscriptions.md).

## Symptom

A cell's creation reached three of its five replicas, which failed before they pushed its first event. The pattern's
checkpoint passed that event, and a resumption skipped it without a gap.

## Cause

The checkpoint stood still only while as many nodes were down as a cell has replicas. A creation or a move needs
only a majority, and the other replicas cannot name a cell that they lack.

## Fix

The checkpoint stands still while a majority's worth of nodes have failed after it. Failures within one power
domain count only if the placement lets a domain hold a majority. No test covers that condition.

## Cost

With three nodes down instead of five, a resumed pattern repeats more events, until they return or are removed.

## Test

`checkpoint_does_not_pass_an_event_of_a_cell_that_only_its_failed_majority_knows` in the scripted suite.
`check_resumption_after_failures` now waits for the checkpoint's lag after three failures too, as it did after five.
