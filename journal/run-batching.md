# One exchange for many script runs

## Problem

A hot cell's host has 100 µs per message at 2,000/s. In 0.3.0 each run was a round trip to the script
process: ten system calls and two context switches. With the script itself, that took 42% of the host.

## Roofline

From [javascript.md](javascript.md): a round trip over pipes takes 6.5 µs, and copying 256 KiB 3 µs. A small
run changes 18 pages of its heap (counted in `smaps`), so restoring them takes 1 µs. A function that parses a small
payload and formats a reply takes 1.5 µs in a reused context, and a sensor's handler converts five values.
So the estimated limit is 5 µs per run in a long batch, and 12 µs for a single run, both with warm caches.

## Design

Two designs were considered, and only the second was built.

1. **The host submits a batch of requests.** It would have to decide deduplication, stream order and outbox
   quotas for each request before its predecessors have outcomes, and undo the rest of a batch when an
   outcome is refused. All of that is code on which "once" depends.
2. **The engine executes a forecast.** Before it polls the ready cells, the protocol tells the engine which runs
   it expects. The engine executes them in one exchange, and keeps the outcomes. Hosts then work exactly as
   before, and get a kept outcome only if code, cell, state, method, payload and time all match.
   A wrong forecast costs time, at most one more execution per run. A forecast spans cells at no extra cost.

States are compared by a *content ID*. Any change of a table clears its ID, and a run's outcome has a new
ID for the state that it leaves. A hash would need no cooperation from the host, but clients choose
the contents, and a collision would be a wrong answer.

The same IDs let the script process keep states between exchanges, with no invalidation messages. It keeps
only those whose reads the node did not predict, within 1 MiB. Mirroring every hosted state would take
2.7 MB at a site, and 32 MB with 2,000 cells per node.

The heap is still restored after every run, and every run has its own payload check and limits.

## Gains

`run_cost` in the dev profile, on a shared 8-core VM, one run each: CPU µs per run in both processes.

| Run on 64 KiB of state | Before | Single runs now | 4 per batch | 32 per batch |
| --- | --- | --- | --- | --- |
| Always the same key | 35 | 26 | | |
| A key from the payload | 46 | 27 | | 10 |
| 16 bytes of one value | 46 | 38 | | 16 |
| A reading that updates statistics | | 31 | 21 | 14 |

The first row differs only by two `setitimer` calls, which a free-running 10 ms tick replaced, so most of
its difference is noise. Relative to that row, the kept state saves the whole 11 µs of a query. Ranged writes now
carry only their bytes. That gains nothing for a single run, but a batch of 32 would otherwise hold 2 MiB.

`hot-cell-site` with `scale_factor=0.3` (36 boards on 8 cores of a 32-core VM), no faults, 2,000/s offered, before the
reorder buffer and the proxies. One run each, with the switches of commit 6435415:

| Variant | Answered per second | p50 |
| --- | --- | --- |
| No batches, and at least 4 steps per poll | 1,198 | 3,588 ms |
| Batches, and at least 32 steps per poll for fast handlers | 1,919 | 116 ms |
| The same without CPU affinity | 661 | 5,000 ms |

The mean batch had 20 runs, and 98% of the runs used a prepared outcome. The longer polls were not measured
by themselves. Nor were the inline key comparison, and decoding timers only after they change.

## What failed, and wrong guesses

- **Removing the affinity calls** was expected to gain 4%, and lost two thirds of the rate. The probable cause: the
  kernel hands a CPU quota to one CPU at a time, so a child on another CPU waits for the next period.
  The calls stay, once per exchange.
- **The inline quota measured wall time.** Under a CPU quota, each pause counted as an expensive run, and short runs
  then went through a worker thread, which took 13% of a node at 400 messages/s. The script process now reports its
  CPU time, and that thread has left the profile.
- **The first forecast ignored the reorder buffer.** A request that closes a gap releases others into the middle of the
  queue, and every later outcome of the batch is then for the wrong state. The script process then had 7% of
  the host's samples in the kernel, against 3.4% before. With held requests in the forecast it has 4.5%, and 98% of the runs
  again use a prepared outcome.
- **A cache of small blocks** in front of glibc's allocator, and **a permanent CPU affinity** (both in commit 2af99c1),
  gained nothing beyond the noise, and were removed. Answered per second, one run each, without proxies:

  | Offered | Neither | Block cache | Both |
  | --- | --- | --- | --- |
  | 2,000, before the forecast had held requests | 1,499 | 1,554 | |
  | 2,800 | 2,024 | 1,750 | 1,938 |

  The cache cut the samples in libc from 13% to 6%, but most of them moved to the node's own code.
- **Comparing a page before restoring it** raised the share of copies and comparisons from 12% to 16%.
- **The heap's restoration and JSON** were expected to dominate a batched run. The profile is flat: copies take
  15%, and no other function over 4%. Neither was redesigned.

## What remains

[run-cost.md](run-cost.md) continues from here, and corrects the verdict on a permanent affinity.

On a saturated hot host the script process takes about 28% of the quota, or 25 to 28 µs per run: five times the
estimate. The host runs for 2 ms in every 10, so its caches are probably cold for much of each batch. In the node,
table lookups take 4.6%, deltas 1.6%, and the engine with its transactions 3.4%, allocation excluded.
On the device path at 400 messages/s per board, the script process takes 16% of 312 µs per message.

## Memory outside the script's heap

A script that caught the errors of `state.put` made its process keep every refused value. The same kind of fault was
in nested `toJSON` calls, long keys in error paths, escaped strings, and one string passed as several arguments.
Charging each copy would miss the next one, so the process sets `RLIMIT_DATA` to its loaded scripts plus the run's
budget. The limit changes only in steps of 256 KiB, so a run needs no system call for it.
