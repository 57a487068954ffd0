# A query trusts the current placement

## Status

Fixed, but for the race below.

## Found by

An independent model tester of queries, by reading.

## Symptom

A strip has all five replicas of some cells, and fails. A query omits those cells, with `is_complete` true.

## Cause

No node that answers knows of them. The ingress therefore asks whether the absent nodes could be a majority of one cell, and counts at most as
many of one power domain as the current placement would choose. Cells that have not moved yet can have more: after a site with one strip gets
further ones, after boards get other labels, or after the removal of a rule for a zone with one strip.

One surviving replica is enough to count a cell as unavailable.

## Options

| Option | Verdict |
| --- | --- |
| Ignore power domains | Every result would be incomplete while one strip is down. |
| Compare with the directory when the domains decide | It lists deleted cells too, and hosts do not name the cells that do not match. So about 1 MB for each query. |
| Each member gossips an exact count | It lags: a cell can be created, and its strip fail, before the next count. Counting at every change of a config would be on the path of repair. |
| **Each member gossips a bound** | Free for queries, and for a site whose placement has one replica per strip |

## Fix

A member's record has `max_domain_replicas`. The ingress takes, for each domain, the highest of its absent members and of the current placement.

- It rises with the placement, when the node adopts a rule or within 0.5 s of a change of members. So it precedes the cells.
- A node that starts with another power label, or with a member table of 0.5.0, publishes 255.
- It falls only after a scan of the stored replicas, dormant ones included. A node scans 10 s after its start, after a change of placement, and every 10 s while its number exceeds the placement's.
  A step has 256 replicas, and 20 ms lie between steps.
- It is in the stored member table, so it outlasts a blackout from which the strip does not return.

A pattern subscription's report of a possible gap had the same assumption, and uses the same number.

The race: a strip adopts a rule, creates a cell and fails before any of its members' gossip has left, and the rule is then removed. That gossip leaves
within 0.1 s, and a creation needs two commits.

## Tests

`test_strip_with_all_replicas_of_unmoved_cells_makes_the_result_incomplete` in `tests/regressions/test_queries.py` was expected to fail, and now also restarts the survivors.
`members_publish_the_replicas_of_their_strip_until_the_cells_have_moved` checks the bound in the simulator.
