# The last check of the promises

A model that had not written them read the changes since ccd7768 to the protocol, store, runtime, node, membership and control crates, and then ran histories.
It compared the renames and splits token by token, and the split of `Control` also by its registered handlers. It found no lost write and no wrong answer.
One random schedule missed the failover limit, which is fixed.

## Runs

| Name | Method | Builds |
| --- | --- | --- |
| History | Seven real nodes, for 70 s each time. Kills of one, two, four or all nodes, pauses, repeated short pauses, two-way and one-way partitions, and 40% loss at one node, in random order: 181 faults, 21 of them blackouts. `apply` ran every 2 s. Odd seeds had a grace period of 5 s, and four runs began on disks of 0.5.0. | 8 runs of b37f41a7 (profile-guided); 6 just before a3ac85cf and 6 of d1bba3a1 (debug) |
| Boards | The site testbed with 14 boards on cards, on a loaded machine. Power losses of a strip and of the site, which drop unsynced overwrites, and a three-way partition. Two runs of 200 s had 8,000 cells, 1,200 messages/s and three degraded boards. One of 170 s had 28,000 cells and 2,200/s, a third of them to one cell. | 8c976ad7 once, then b37f41a7 (profile-guided) |
| Simulator | Fresh random schedules, with torn writes and wrong clocks | 4,500 of 80204698; 6,000 of 0b6cc51d; 8,000 with the fix below; 2,000 of d1bba3a1 |

A history's writers retried through random nodes, with timeouts from 30 ms, and repeated a tenth of the acknowledged writes. Each write changed its cell's timers, so that its status went through `Idle`,
`PendingWork` and `DeferrableTimers`. The ring of `tests/regressions/send_history` ran beside them. The script was not kept, because a run takes two minutes.

## Promises

| Promise | What was checked | Result | How the checker was shown to fail |
| --- | --- | --- | --- |
| Durable | Each final count equals the acknowledged writes: 102,776 in the histories, and 769,525 on boards | Held | A count lowered by one, in every history; the mutation `acknowledge_before_sync`, at the 11th seed |
| Linearizable | Each of 86,103 reads lies between the writes acknowledged before it and those started before its end, and is no lower than an earlier read | Held | An inserted stale read; `read_without_quorum`, at the 18th seed |
| Once | Write *n* of a cell returns *n* | Held | A changed reply; `skip_deduplication`, at the first seed |
| No divergence | The same, through 7,086 answers of `unavailable`. The only other refusal of a write was `overloaded`, 18 times. | Held | As for the three above |
| Failover | All 8,616 cells of five failed strips on boards answered within 2.2 s. Every simulated schedule requires 5 s. | One miss in 10,500 schedules; none in 10,000 after the fix | That miss |
| Timers | 17,986 one-shot timers fired once. In each history, 100 cells with only a periodic timer fired again without a request. | Held | A repeated firing, and a removed one; `keep_fired_timer`, at the first seed |
| Sends | 173,330 sends of the ring had one outcome each, in order. Through 272 complete runs of `apply`, and interrupted ones, none of 40,834 sends to the other type's newest method failed. | Held | A removed receipt; the ring's own tests of its checker |
| Time | No delay ended early, and no cell's time went back | Held | The wrong guess below; `measure_delays_in_swarm_time`, at the first seed |
| Backups | 20 backups under load were restored into new swarms. Each had every earlier write and none that began after its end, and its timers and sends then ran once. | Held | `send_omits_backup_number`, at the first seed. The bounds on the counts were not shown to fail. |
| 64 MiB | The highest resident memory on boards was 52.7, 53.4 and 58.3 MiB, and no node was killed | Held at these loads, but see the [known issues](../docs/known-issues.md) | Not shown here |

Staged modules were also tried by hand: invalid names, modules and selectors, a token of another type, and a deployment after 13 others and a blackout. Each was refused clearly, or worked.

## Fixed

**A host with a stalled disk delayed its own replacement.** It resigns after 2.5 s and still answers pings, but it dropped each `QueryClaim`. A voter then waits for its query's timeout,
and the candidate's backoff can outlast the query, which starts it again. With only three members left to vote, that took 1.3 s in seed 215124504972263 of 0b6cc51d.
The node now answers that it claims nothing. `host_with_a_failed_disk_tells_the_voters_that_it_claims_nothing` took 252 ms before, and requires under 200.
Trusting the `can_vote` of the last pong would be as short, but a stale pong could depose a host that has recovered.

## A wrong guess

The first four histories with a blackout reported early timers: two values of `Date.now()` were exactly half of the delay apart. Calendar time had resumed up to 0.9 s ahead, and was running at half speed.
The client's clock showed that no delay had ended early. The checker now subtracts the lead, up to half of the delay, and the manual states this precision.

## Open

**Repeating timers among packed replicas wait longer than the manual said.** Five nodes without a CPU limit had 24,000 cells with periodic or distant timers. One node was killed 30 s after a blackout.

| One run each | Last of 200 due one-shot timers after the restart | Cells with a host after 10; 30; 70 s | Of 8,000 periodic timers, those that did not fire from 35 to 110 s |
| --- | --- | --- | --- |
| ccd77682 | 10.8 s | 12,649; 18,269; 24,248 | 19 |
| b37f41a7 | 1.3 s | 13,132; 17,280; 24,026 | 32 |

So the new order works, and the tail is not new. The longest time between two firings was 135 s with both builds; the final reads had given every cell a host. By reading, the sweep wakes 512 packed followers at a time, whatever their rank, and
the checks of cells that have hosts take the same turns. Giving the turns first to replicas that this node hosted should shorten it; that was not tried. The row of `due_repeating_timers_wait` has the new figures.

**The run with 28,000 cells failed the check of the full rate.** After the heal, the rate was back within 1 s, but the latency only after 7 and 10 s. That is the [known case](bugs/k35-slow-answers-after-heal.md) of 2,000 cells per board.

Not checked: ARM, more than 14 real nodes, overlapping recoveries and copies of audit entries beyond their own tests, and a profile-guided build of the final code.

## Changed tests

| Test | Verdict |
| --- | --- |
| Six tests of `apply`'s order | Removed with the order. Their successors require all types or none, and make the sends. None runs under load, which the histories did. |
| `refuses_one_of_two_concurrent_runs` | Its first part is stricter. The new second part repeats until a pair conflicts, so it shows only that a conflict is possible. |
| Two tests of a successor under memory pressure | One has the same assertions at exhaustion. The other is inverted, so no test bounds a takeover's loads under pressure; `known_issue_buffers_of_a_takeover_exceed_the_margin` records the cost. |
| `congestion_moves_all_hot_cells…`, `prefix_quota`, `deleted_cell_does_not_match…`, `due_one_shot_timers_fire…`, three former known issues | As strict or stricter |
| `merges_only_the_results_of_one_run…` | As strict: a missing part still fails the run. |
| `upgrade_keeps_current_values_and_sessions…` | As strict. The tests of each disk format still start at the real date. |
| The demo | Its 5 s limit and its checks are unchanged. Its timeouts for a request and for the whole run are four and five times as long, and bound no promise. |
