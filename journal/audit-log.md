# The audit log

## Problem

Nothing recorded who had deployed, deleted or dosed. The log must be replicated and bounded, must not stop the operator of a room that is cut
off, must hold no secret, and must cost the 400,000 readings a second nothing.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Which calls? | Those of every `admin` token | `bench`, `dev` and most tests send their load with one. It would double their commits and evict everything else. |
| | The same, with a rate limit | The first calls of each run would still wait for a second commit, and a burst of real doses would have holes |
| | **Those of the command line and the dashboard, and of tokens with `--audit`** | The first two need no setup. The flag makes it binding, also for MQTT. |
| When is the entry written? | After the action | A node that dies in between leaves a dose without an entry. The client's retry is then only a duplicate. |
| | **Before it, and again with the outcome** | One more commit of latency. The second write is not awaited. |
| Without a majority? | Refuse the action | A cut-off room could not stop a pump |
| | A log cell in each zone | Helps no minority without zones. A dark room hides its entries from every reader, and a renamed zone loses them. |
| | **The node's own disk, until the cell answers** | Readers also ask the live nodes for their queues. At first an entry was lost with that disk, so two peers now hold [copies](#copies). |
| How does it get there? | A send from the target cell | Most actions have no cell, system cells run no code, and the target's outbox would fill in an outage |
| | **`Transact` without conditions** | The key has the time and a random number, so a repeat changes nothing |
| Bound | The writer trims after `state_too_large` | 2 MiB in each cell, on boards that have 3 MiB to spare, and two more round trips |
| | **The cell evicts in the same write** | 4 cells of 512 KiB |
| Who is evicted? | The oldest entry | Any token could erase the log with 20,000 calls, and so would one `call --all` |
| | **The oldest of the largest group**, which is a token's per-cell actions or its others | |
| How is a route audited? | A call in each handler | A new route would be missed |
| | **In the extractor of the caller, unless the route is exempt** | A table only gives the names |

Keys are in the order of swarm time, because an operator can set calendar time back. `--since` ends its scan only where both clocks agree.

A call's entry has the cause ID that `track_cause` gives its request. So an audited call is tracked even in a type that reads no causes, and its events name the entry.

The first version showed the retry of a dose as a second `ok`. A screenshot of the dashboard's test showed two doses where one had run, so a retry is now `duplicate`.

## Copies

A node that falls back to its disk also sends the entry to two live peers, which queue it like their own. A copy lacks the outcome, and may be committed after the
entry that has it. So a copy is written alone, on the condition that its key is absent. Sending the outcome too would not remove that race. Copies may fill only half of a queue, so
that one busy node cannot cost its peers their own entries. `test_entries_of_an_outage_outlast_their_node` kills a cut-off room, and restarts all but one node.

## Measurements

`tests/regressions/benchmark_devices.py`: 7 nodes on six cores of one machine, the debug profile, its own disk, three runs each. The limit is one `tbf` of
10 Mbit/s for all traffic.

| | No limit | 10 Mbit/s |
| --- | --- | --- |
| Median HTTP call; audited | 2.4 to 4.4 ms (the first run creates the cells); 5.2 to 5.5 ms | |
| `audit` of 16 entries | 0.02 s | |
| The newest 1,000 of a full log | 0.03 s | 0.4 s |
| `--cause`, which reads the whole log | 0.12 s | 1.8 s |
| All 21,167 entries | 0.4 to 0.5 s | 8.0 to 10.3 s |

## Open

- The overflow of a node's queue, and an action while its disk also fails, have no test.
- An MQTT publish has no outcome in the log, because its result arrives in the connection's own queue of calls.
- A backup omits the log, and no sink can stream it.

## A changed test

`refuses_one_of_two_concurrent_runs` starts two recoveries together, and expects a `conflict`. With the audit cells lost too, one run could start later, and then found nothing
to recover: that happened in 2 of 7 runs. A first change repeated the test until one was refused. A second reader found that weaker, so it was undone.
The test now makes a dry run through both nodes first, and keeps its assertion. The reader also found the manual's promise wider than the code: a run that restores nothing is never refused.

A third reader found that dry run a weakening too: it removed the one schedule in which the promise failed. Each request with `apply` now gets its promises before its first survey, and
asks for them again at its end. That still failed in 1 of 10 runs, because one request waited 0.3 s for its audit entry while the other ran whole. So a request is also refused if its node has given a promise since its arrival. The dry run is gone, so the test is that of 0.5.0 again. It then starts two more runs that find nothing to restore, and expects a `conflict` there too.
