# A query trusts the current placement

## Status

Open.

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
| Each member gossips the most replicas that one of its cells has in its own domain | Exact, and free for queries. Not built: it needs a field in the member's record, and a count that follows each move. |

## Test

`test_strip_with_all_replicas_of_unmoved_cells_makes_the_result_incomplete` in `tests/regressions/test_queries.py`.
