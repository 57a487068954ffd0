# Queries across cells

## Problem

"Which of 50,000 beds have a pH above 6.5?" took one call per cell. Each call runs a handler, wakes five packed replicas, loads the
value into the cache, and has its own confirmation round. The target is 2 s on 300 boards at the usual load, with nothing late.

The limit: a board hosts 167 beds. Loading all of them at 64 KiB from a class A1 card takes 167 × 3.4 ms = 0.57 s. The ingress receives
300 reports of about 400 bytes, which is 0.1 s of its link.

## Options

Only the chosen ones were built. The others were rejected by the arithmetic given here.

| Question | Option | Verdict |
| --- | --- | --- |
| Which cells exist? | The directory | 256 reads and about 1 MB of names through one link, for each query |
| | Each replica reports its ID | 250,000 × 8 bytes: 1.6 s of the ingress's link |
| | Followers remember the claims that they have voted on, and report the rest | A host needs only two votes, so on a lossy link some follower lacks a claim in nearly every query, and reports about 110 cells that are then woken |
| | Followers return their unclaimed cells with their votes | Wrong: during a handover, a follower can presume the other host at each of the two rounds, and so report the cell to neither |
| | **Digests by pair of host and follower** | About 14 digests per report, and no second round while nothing moves. Each digest is from one scan, so no race hides a cell. |
| Confirmation | The host's `Confirm` round | It wakes the host and all followers |
| | **One list of ballots per peer** | The same rule, on a temporary copy of a packed header |
| Cold values | Through the cache | Evicts the busy ones |
| | **A load that the reader drops** | For a paged value, one page into a copy of the table |
| Order of pages | By name | Under a `--node` rule, consecutive names share a host, so a page would be one host's share |
| | **By cell ID** | Each host returns its share and a margin. The clients sort. |

`is_complete` uses a majority, not a whole replica set: a creation, or the write after a deletion, needs only a majority.

## Measurements

36 boards with cards, 6,000 beds, 1,200 messages/s, 20 s, `quick` profile, on 6 reserved cores of a loaded machine; one run each. The first
seven rows precede the pacing of the requests. docs/queries.md has the later figures.

| Values | Queries | Time of one | Late | CPU, % of a core |
| --- | --- | --- | --- | --- |
| In memory | 0 | | 0.68% | 5.0 |
| In memory | 100 in a row | 0.1 s (74), 0.2 s (25), 0.3 s (1) | 0.65% | 5.9 |
| Cache of 1 MiB | 0 | | 0.60% | 4.8 |
| Cache of 1 MiB | 20 | 0.1 to 0.2 s, once 1.1 s | 0.67% | 4.9 |
| 64 KiB, no cache | 0 | | 0.56% | 5.9 |
| 64 KiB, no cache | 20 | 0.3 to 0.7 s | 0.74% | 9.0 |
| 333 idle cells of 64 KiB per board, default cache, 24 boards | 3 | 0.1 s | 0.72% | 5.5 |

The query of 1.1 s was not examined.

Wrong guess: that a small cache makes values cold. With 1 MiB, and with 21 MB of hosted state behind 8 MiB, the times were the warm ones,
probably because paging keeps the small keys. Without any cache, the page cache still served most loads: the first query of
`query-cold.toml` read about 71 MB of its 393 MB from the cards. No run had every value on the card only.

All hosts were first asked at once. With full pages, 300 replies are up to 700 KB into a link with 125 KB of queue. A window of 64 calls
would multiply the time of a cold query by five, so the starts are paced instead. That is by arithmetic: 36 boards cannot show the
overflow. There it costs about 0.1 s.

## Expected on 300 boards

The work per board is the same. Pacing spreads the starts over 0.6 s with pages of 10,000, and over 0.25 s with the default page. So a
selective query should take about 0.8 s warm, and about 1.5 s with every value on the card. A result with all 50,000 rows needs five or
six pages and misses 2 s. Unknown: the ingress's CPU for 300 replies, and for handshakes with peers that it has no session with.
`scenarios/query.toml` and `query-cold.toml` are that run.

## What remains

- The rounds between nodes run only in real-process tests. The scripted tests cover one host's readings and their confirmation, and the simulator has no query.
- `is_complete` [trusted the current placement](bugs/query-trusts-current-placement.md), and [missed a cell](canary-check.md) that moved between the scans of two nodes. Both are fixed.
- Each page scans all of a node's replicas from its cursor on, in steps of 256. With 100,000 replicas per node, paging through a large result repeats that often.
- The single reads of cells without a host fetch the whole entry, 64 at a time, outside any memory budget. Cells without a majority occupy those slots until they fail, so with many of them, some available cells count as unavailable.
- A pattern stream with `current=true` reads each cell as MQTT does, which wakes it and caches its value.

## On 300 boards

The questions for several machines: does a query of 50,000 beds take at most 2 s and make nothing late? And does the corrected check of relay commands still count a skipped value after a heal?

A plain release build of 79b4ac7a on 12 VMs of 8 cores. `query.toml` ran once, with cards: three selective queries took 0.8 s each, and one that returned every bed with a reading 5.1 s.
The worst 30 s had 0.77% late. `query-cold.toml` was not run.

`device-site.toml` with `three-way-partition.toml` then ran three times, without cards. No value was skipped.

| Run | Answer after the heal: median; p99; worst, s | Values that did not reach a connected relay |
| --- | --- | --- |
| 1 | 1.32; 2.36; 3.47 | 1 of 3,494 |
| 2 | 1.61; 5.76; **6.56** | 1 of 3,467 |
| 3 | 1.58; 3.00; **5.43** | 2 of 3,369 |

Two runs broke the 5 s, which the [profile-guided build](heals-and-blackouts.md) had kept. The missing values were [traced later](values-in-a-partition.md).

## Cold values on 300 boards

The questions: with the values only on the cards, does a query of 50,000 cells take at most 2 s, make nothing late, and evict no busy value? The pacing and the ingress's 300 replies need the full site.

`query-cold.toml` had no value cache, so it could show no eviction, and the page cache served most of its loads. On 300 boards it took 1.2, 0.9 and 0.9 s, and 7.7 s for every cell. The changed scenario is `query-cold-cached.toml`.
It now has a cache that holds the busy cells, and two idle sets that are queried in turn. The page cache still serves a part: the runs below read 35 to 75% of the values from the cards.

Each row is one run of 40 s with ten queries that match nothing, on 12 VMs of 8 cores. The first two rows share their VMs, and so do the last two.

| Build | One query: least, median, most, s | Every cell, s | Late | Values and pages that busy cells loaded |
| --- | --- | --- | --- | --- |
| Release, 79b4ac7a, without queries | | | 0.73% | 2 |
| The same with queries | 1.2, 1.5, **2.4** | | 0.75% | 87, falling since before the first query |
| `quick`, ccd77682 | 1.2, 1.6, 1.9 | 7.5 | 0.72% | 122, likewise |
| `quick`, with "Delay only the long reports of a query" | 0.9, 1.2, 1.8 | 8.1 | 0.76% | 0 |

Nothing was evicted or made late, but one query missed the 2 s, while two VMs had 21% of steal time. The pacing and the loads were in series: the last host was asked after 0.72 s, and then loaded for
up to 0.6 s. The last 44 hosts also waited for a window of 256 calls. Hosts are now asked within 0.24 s, and one with over ten matches delays its own report to the earlier schedule.

In the last run, one node had 60 MiB in one sample of the setup, 19 s before the first query. It was not examined. During the queries, the most was 47.7 MiB, and 46.2 in the run before the change.
