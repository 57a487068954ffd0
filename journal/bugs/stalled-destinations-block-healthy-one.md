# Several unavailable destinations blocked the sends to a healthy one

## Status

Fixed.

## Found by

An independent model tester of the core.

## Symptom

A timer sent readings to two cells without a majority. A call that sent only to a healthy cell then got `outbox_full`. With four such
cells, a timer's send to a healthy one failed too.

## Cause

A timer may use three quotas for each destination, and a call was refused at four in total.

## Fix

For a destination that is not stalled, all stalled ones count as at most three quotas. A destination counts as healthy for the
first 5 s of its outage, so a further limit of 16 quotas bounds the outbox.

## Cost

An outbox can reach 4 MiB, in place of 3.25 MiB. For 5 s after a failover, no destination counts as stalled.

## Test

`stalled_destinations_that_fill_the_outbox_block_no_other_destination` in `scripted/sends.rs`.
