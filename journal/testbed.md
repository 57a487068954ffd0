# Fault tests on real processes

All runs used the dev profile on an 8-core VM shared with other builds, at a load average of 30 to 60.

## Checking long histories

Porcupine's memory is quadratic in a history's length, and its search is exponential in the number
of writes that never got a reply. A partition leaves thousands of those on one counter.

- First attempt: sort calls by their version, search in segments of 256, and let the model apply an
  unanswered write only when a reply needs it. It hit the limit of 20 million steps on a valid history of
  500 messages: the spare unanswered increments let the search skip ahead in a batch.
- Chosen: also sort by the counter value or list length in the reply, which never decreases. Porcupine then
  has real choices only among the register operations of one version. The checker's tests, with one
  history of 500,000 messages to one cell (about 100 concurrent, 4% unanswered), take 7 s.

## Product bugs

| Found by | Bug | Fix |
| --- | --- | --- |
| Scenarios 7, 8 and 10 | A starting node listened on its HTTP port during recovery and the catalog refresh. Requests waited in the accept queue, and were answered more than 1 s after their deadlines. | Bind early, but listen only when ready. The five tests that had failed then passed. |
| Scenario 13 | After a three-way partition healed, a cell with 2,000 messages/s acknowledged 0, 0, 0, 0, 0 and 49 messages in the next seconds. By the code, each waiting request searched for the cell every 400 ms, with a directory request that overload control admits. | Requests for a cell with a known config share one search. Then: 0, 856, 1,200 and 3,873. One run each, so the machine's load may explain part of the difference. |

## No recovery after a site power loss on starved CPUs

`soak --minutes 2 --seed 15595841272704806191` (15 nodes, 300 messages/s, load average 60) failed. After all
nodes restarted, 1,416 attempts succeeded in one 5 s interval, and then almost every attempt got
`unavailable` for 90 s, with no fault active and no `overloaded`. Some responses were over 1 s late. The
linearizability, once and failover checks held; the final reads never ran, so durability is unverified.

The unconfirmed hypothesis is congestion collapse. Requests, probes and pre-votes are resent every 30 to
200 ms, and a queue outside the node (here the starved proxy) is invisible to its overload control.
It was later reproduced on a starved core and at 300 nodes, and fixed by scaled timeouts and flow control
([the site runs](congestion.md)).

## The first run of the whole suite

Nine of 41 tests failed, none with a wrong answer, on a machine at load average 35.

- Three showed a product bug. A node that could not yet verify a token refused the binary protocol's
  upgrade with `unavailable`, and the client reported that node as unreachable.
- In most others, responses from all nodes were late at the same instant. A profile showed the test
  process copying page tables: the launcher's `pre_exec` hook made each node start a `fork` of a 660 MB
  process, which stalled the clients and proxies of the concurrent tests. With one process per test
  and less load, all that were rerun passed unchanged. The node now sets its own parent-death signal.

The second run failed only scenario 7, whose last holder has a 150 ms sync: a cell stayed unavailable
for 30 s. My first two guesses, a ballot fight and missing code, were wrong. A message trace showed a
host that never answered `Pull`. Its disk serves one request at a time, as a card does, so back-to-back
syncs let through one read each. The protocol then abandoned each load after 3 s and queued it again.
Loads now have no timeout, and the commit thread leaves them up to half a sync's duration between syncs.

## Wrong expectations in the tests

- Scenario 16 required a stalled host to have given up its cells as soon as they had answered, which
  its followers' votes allow at once. It now checks at the 5 s failover limit.
- Scenario 15 expected the duplicate-name error to name a flag. It names the node and its address.
- Scenario 22 expected an endless loop's error within one 5 s deadline, and got `unavailable` twice. It now
  retries with the same ID, as that error asks. The default limit of 2 billion fuel can therefore outlast
  the default deadline on a slow CPU; it is unchanged.

## Four soaks of 30 minutes

Each ran 15 release nodes on its own 8-core VM. The linearizability, once and failover checks held in all four.

| Seed | Result |
| --- | --- |
| 1816212802564715874 | Passed: 347,159 acknowledged writes, 3,758 host failures, worst failover 1.49 s. It used earlier builds of `soak` and the node than the others. |
| 1150545464451197799 | Failed: 25 of 717,953 attempts had no response |
| 300168380612450926 | Failed: 26 of 725,303 attempts had no response |
| 8038772615770158703 | Failed: 14 such attempts. After 26 minutes a restarted node found its HTTP port in use and exited, so the final reads never ran and durability is unverified. The cause is unknown. |

The 15 printed attempts all went to a node that had just restarted with an empty disk. That matches the client bug that commit f8d2fd1 fixed,
and this build of `soak` preceded that commit. With b6c748a, seeds 300168380612450926 (which had
failed after 13 s) and 1150545464451197799 (after 15 minutes) each passed for 4 minutes. No 30-minute run
has been made since the fix.

## The port that was in use

The launcher chose ports from 12,000 to 32,000, below the usual ephemeral range. The VMs of the soaks had a range of 16,384
to 32,767, so a client's connection could take the port of a stopped node. That is the probable cause; it was not
reproduced. The launcher now reads the range.

All three failed seeds then passed for 30 minutes, on 4-core VMs and before that change, with 336,000 to 349,000 acknowledged
writes, 3,069 to 3,945 host failures and a worst failover of 1.26 s.

## A test of `recover` that started too early

`refuses_one_of_two_concurrent_runs` failed once in CI, and in 2 of 180 repeats. It waited only for the first node's member table, and
both requests could get "the member tables have not converged yet", which is a correct answer. It now first runs a dry run, which
retries until they have. The assertion is unchanged, and 136 repeats passed.

The [independent check](independent-check.md) read the change and found the test as strict as before: a dry run promises no generation,
so it cannot cause the 409. As before, the assertion does not tell that conflict from the one for members that are down.

## Soaks of 0.2.0

Each ran 15 release nodes for 30 minutes on its own VM, with a fresh seed.

| Commit | Passed | Acknowledged writes | Host failures | Worst failover |
| --- | --- | --- | --- | --- |
| 9de251b | 3 of 3 | 339,868 to 349,275 | 3,679 to 3,883 | 1.22 s |
| 039a51e | 2 of 2 | 343,170 and 345,165 | 3,836 and 4,212 | 1.07 s |
