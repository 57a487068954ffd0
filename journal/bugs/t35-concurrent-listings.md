# T35: concurrent listings took a node beyond its memory

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

700 concurrent requests for `/v1/errors` or `/v1/cells` took a node to 106 MiB.

## Cause

Each listing held its results without a charge.

## Fix

A node runs three listings at a time. The others wait in order, until their deadline.

## Cost

Many concurrent listings can end as `unavailable`, and three that wait for an unavailable directory delay the rest.

## Test

`test_concurrent_listings_stay_within_the_memory_budget` in `tests/regressions/test_client_limits.py`. Without the
fix, the node's peak rose by 59 MiB.
