# K27: a node can exceed 64 MiB

## Status

Partly fixed.

## Found by

The measurements in [memory.md](../memory.md).

## Symptom

114 MiB at 100,000 replicas, and 72 MiB with values of 8 MiB. The ceilings of the buffers add up to twice the
budget.

## Cause

Replicas need an index in memory, a full node accepts replicas of other hosts, and fetched pages of MQTT events are
not charged.

## Fix

Queued events of HTTP streams are charged, catch-ups are bounded (both in fe338ba), and
[listings](t35-concurrent-listings.md) are limited. The rest was not attempted.

## Cost

None.

## Test

None shows the rest: 100,000 replicas per node take too long for CI, and no smaller case has been built.
