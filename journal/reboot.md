# Restarting a site without an outage

## Problem

Restarting a random set of nodes costs some cells their majority. Going by power domain is safe
only while every cell is on its target and every other voter is up to date. That is false during a
repair, with a dead node, with few domains, and directly after the previous batch.

## Design

The check uses stored configs, not labels. Only a cell's host knows which voters are up to date, so
each member returns a verdict per cell, and the coordinator keeps the host's for the latest epoch.
An affected cell with no host blocks the batch.

A count of up-to-date voters was not enough, so the host reports the set: an idle cell still counts
a voter that died after its last write. The set is intersected with the members that have just
reported a healthy disk.

## Timing

One run, at commit 85870fe in the dev profile, on an 8-core VM shared with other builds (load
average about 40), with `dev --nodes 12` and
`bench --cells 2000 --state-kb 8 --rate 300 --traffic zipf --duration 35`.

Restarting all 12 processes in 6 batches took 17.3 s. The bench checked 10,772 acknowledged writes,
with no wrong answer and no unknown outcome. Its p99 was 109 ms. Two messages took more than 250 ms,
and the slowest took 340 ms. The restarted processes ran the same binary, so no upgrade between two
releases has been tested.
