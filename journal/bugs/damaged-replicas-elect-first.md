# A cell stayed unavailable when its damaged replicas held an election first

## Status

Fixed in fe338ba.

## Found by

The development after 0.4.0; see [replicated-value.md](../replicated-value.md).

## Symptom

A majority of a cell's replicas had a damaged value, and another had an intact one. If the damaged ones held an election before they noticed the damage, the cell never answered again.

## Cause

The election raised their promises. A repair from the intact replica carried the older ballot, and was rejected as a stale proposal.

## Fix

A damaged replica takes a snapshot from below its promise, and keeps the promise. It sends no vote for the lower ballot.

## Cost

None.

## Test

`replica_takes_a_later_value_from_below_its_promise` (scripted).
