# K47: 1,000 boards have not held 400,000 messages/s

## Status

Open.

## Found by

The runs in [large-runs.md](../large-runs.md).

## Symptom

The rate was held before a strip loss. After it, 11.7 to 15.4% of the messages were late, and the worst failover took over 30 s.

## Cause

With 2,000 cells, a board loads a value for about every second message and has little spare CPU. The neighbors of a lost board then get more than their capacity.
[K29](k29-loads-outlive-requests.md) turned that excess into a collapse.

## Fix

None: it needs a cheaper message. The run was not repeated after the fix of K29.

With the partitioned store, 96 boards hold the rate. On 1,000, two degraded boards started [a cascade of kills for memory](../company.md#1000-boards), which has no test yet.

## Cost

None.

## Test

`known_issue_successor_with_little_spare_capacity_does_not_hold_the_rate` (scripted) has the same cause, with a slow disk in place of the CPU quota.
`scenarios/company.toml` shows the rate itself on about 60 machines.
