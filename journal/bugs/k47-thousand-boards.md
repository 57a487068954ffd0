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

## Cost

None.

## Test

None runs on 8 cores, where a smaller swarm would show another limit. `scenarios/company.toml` shows it on about 60 machines.
