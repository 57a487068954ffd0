# Overload by small calls with large changes

## Problem

An ingress charges a call by its payload. A call of 20 bytes that rewrites 64 KiB therefore passed every window, and a host took such calls until it had 4 MiB uncommitted,
which is about 7 s of its link. The calls used the link and then timed out, and all other cells waited behind their transfers.

## Options

| Option | Result |
| --- | --- |
| A lower fixed limit on uncommitted bytes | Not built. It caps fast networks, and four cells without a majority would block every large write of their host. |
| A limit only while the backlog has lasted | Not built. Each gap would admit all waiting calls at once. |
| **A limit on the transfers to the cell's members, which grows with the bytes admitted in the last second** | Chosen. It ignores failed and degraded members, and one member cannot reach it alone. |
| Also refusing a call that has under 1 s left | 42 timeouts, against 20 and 51 without it. Removed. |

A call that finds no room is discarded after its run, as it already was without memory, so a refusal has no effect.

## Result

`scenarios/large-rewrites.toml` offers 56 rewrites/s for 30 s to 7 boards, beside 230 small messages/s to 40 types. Single runs, `quick` profile, on a busy machine:

| | b65e81f | With the limit, three runs |
| --- | --- | --- |
| Rewrites that timed out; that were refused | 999; 387 | 20 to 51; 957 to 972 |
| Rewrites answered within their timeout, per second | About 10 | 23 |
| All messages late during the overload, of which the rewrites are 20% | 98% | 21% |
| Small messages late from 5 s after it | 72% | 0.8 to 0.9% |
| Peak memory | 61.6 MiB | 55.6 to 59.4 MiB |

The memory includes the [smaller types](many-types.md). The scenario's check needs 95% of the errors to be refusals, and the runs had 98.0, 95.8 and just under 95.0%.
The cause of the remaining timeouts was not examined.

## The remaining timeouts

Two runs logged each admission, commit and timeout. An admitted rewrite took 1.5 s to commit, 2.9 s at the 99th percentile, and up to 3.7 s. Of 62 timeouts at an ingress, 30 were calls
that were admitted with less time left, mostly retries. Most others waited behind such a commit of their own cell, where nothing refused them. So the earlier limit of 1 s was far too short.

The simulator offers 70 rewrites/s to 7 nodes, through random ingresses and without retries. Each entry has the sums of three seeds.

| Backlog; time that a call must have left | Answered; timed out, with a timeout of 2 s | With 5 s |
| --- | --- | --- |
| 384 KiB and the last second's effects; none (before) | 1,919; 251 | 2,139; 20 |
| The same; 1.5 times the longest recent commit | 1,774; 100 | 2,139; 46 |
| 192 KiB and those effects; 1.5 times | 1,796; 59 | 2,026; 34 |
| 192 KiB and half of them; once | 1,963; 47 | 1,998; 9 |
| **The same; 1.5 times** | 1,847; 36 | 2,009; 19 |
| 128 KiB and a quarter; 1.5 times | 1,895; 43 | 1,965; 16 |

The choice costs 6% of the goodput with long timeouts. Nearly all remaining timeouts have an ingress other than the host, and an unanswered copy. After a lost copy or refusal,
the ingress cannot say "no effect", so it repeats the call until its deadline. Making a refusal final for all copies would need the host to remember it through a failover.

In three release runs of `large-rewrites` on a quiet VM, 98.9, 99.0 and 99.1% of the errors were refusals, against 96.9 to 98.0% in three runs before on a busy one. 20.2 to 20.6 rewrites/s were answered, against 23.
