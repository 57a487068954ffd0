# Degraded boards

## Problem

A dead board cost its cells a second. One that was only slow cost them minutes, and `doctor` was clean. Measured on 83e167f, with 7 to 14 boards at 33 messages/s each:

| Fault | Result | Cause |
| --- | --- | --- |
| 40% loss on one board | 68% of its cells' calls late, no takeover | Any answer reset failure detection. |
| 20 to 200 ms of delay; pauses of 300 ms each second | 100%; 19% late | The same |
| 25% loss on a follower of a hot cell | 12 to 15% late | Any follower that answered was a proxy. |
| Syncs of 1.1 s on one board | 1,300 takeovers of 215 cells in 40 s | The disk was healthy again after each sync. |
| Syncs of 750 ms on all boards | 80% failed | Three fixed timeouts near 1 s |

## Options

Only the second was built. The first was rejected on paper, so it has no figures.

1. **Hosts accuse their slow followers,** by comparing the four votes of a proposal. That measures real work, but needs traffic: it is blind in an idle swarm, and for a board whose replicas were replaced.
   It mixes queues with service times, cannot name a cause, and accuses all boards beyond a full uplink.
2. **Each board measures itself, compares with its peers, and gossips the verdict.** The CPU and the disk are timed exactly and without packets. The link needs probes, which real lateness triggers.
   One author per verdict means that all nodes agree, and that the probation has one owner. The risk was a board too degraded to learn its peers' figures.

[The manual](../docs/health.md) has the rule. The verdict is a variant of `Mode`, so the stored member table kept its format.

The disk's 1 s stall, `is_transfer_progressing`, `is_majority_catching_up` and the fixed prepare timeout are gone. `engine_health` stays, because it concerns one cell type and not a board.

## Wrong guesses

- **Work rates cannot tell a busy board from a slow one:** both are late at their usual rate. For the CPU, the time that the process gets can: a busy one gets at least as much as before. A lower clock rate thus counts as busy, and is left to the balancer.
- **Counting lost probes at once** marked a board after each partition. **Counting them only at the next answer** missed a link of 128 kbit/s, where one probe in ten returns. They now count while any packet arrives.
- **A query per cause** took 4 s or more on that link. One report now has all delays, and rides on each probe's answer.
- **Means of few probes** marked a healthy board beside a dead and a lossy one. A second with under 16 probes is now padded with zeros.
- **A pause that ended one slot** made three seconds take six with pauses of 700 ms.
- **The wait since the last commit** is near zero when commits are pipelined, so timeouts did not follow slow disks. The time from the proposal does.
- **With slow disks, cells kept moving for 20 s after one crash.** Candidates overtook each other during their own syncs, and each hand-over to a better host stopped the cell for 7 s. The exclusive grant now follows the commit time, and such hand-overs wait.
- **The verdict alone cannot rescue a stopped disk.** A random seed had a stalled host in a swarm of three in which another node was already degraded. An absolute limit of 2.5 s is back, for reads only.
  Applied to syncs too, it made all five real nodes resign at 1.1 s per sync, probably because the store sometimes needs several for one commit.
- **Timers underestimate the wait for the CPU,** because they are sparse. A real board at a quarter of its quota was never marked, and 13% of its cells' calls stayed late. The kernel's arrival times of datagrams are now used, with a floor of 20 ms instead of 30.
- **A probation of 5 s** let cells return between stalls that recurred every 10 s.
- **The balancer took cells back in each half second that was quiet by chance.** It now admits against a decaying peak.

## Results

**Real processes.** The site testbed with 18 boards, cards, and the load of target C per board (833 cells, 100 messages/s). Two boards at a time were degraded for 25 s each.
One run per column, on six cores of a loaded VM. The second also has the partitioned store and congestion control. The figures are the late share of the board's cells' messages, in the first 5 s and afterwards.

| Fault | With waits from timers only | With arrival times and early shedding | Verdict after about |
| --- | --- | --- | --- |
| 40% loss | 36; 0.7% | 39; 1.0% | 2.5 s |
| 20 to 200 ms of delay | 55; 0.9% | 63; 0.8% | 2.5 s |
| 256 kbit/s | 56; 1.9% | 68; 0.4% | 2.5 s |
| Pauses of 300 ms each second | 19; 1.0% | 14; 0.7% | 2.5 s |
| Syncs of 1.1 s | 8; 0.5% | 2; 0.9% | 2.5 s |
| Stalls of 2 s every 10 s | 14; 0.7% | 6; 0.2% | 2.5 s |
| A quarter of the CPU | 50; 13% | 10; 2.0% | None: it shed cells |
| Black hole above 1,280 bytes | 5; 1.9% | 8; 0.4% | 3 s in the second run, until the transport had found the MTU |

No healthy board was marked in either run. **The load was not held:** 1.24 and 1.27% of all messages were late, and the worst window of 30 s had 2.0 and 2.4%. A ninth of the boards were degraded, against 3% in target C.
In the second run the lateness was spread over healthy hosts, and the cause was not traced. Its 3,613 errors were not split by ingress, so the share of the degraded boards' own devices is unknown.

**Simulator.** `simulation/health.rs` passes with seeds 0 to 3. With degradations among the random faults, 1,500 fresh seeds passed.

## Not done

- **Target C is not held.** One run of 5 minutes on 300 boards, before the arrival times and early shedding, with 11% steal time: 44 of 53 degraded hosts were on time after 5 s (0.5.0: 11), and 54 of 271 windows were held (0).
  A quarter of the CPU left 20% of its cells' messages late, a slow link 8%, and delay 8.5%. Eight boards ran out of memory after the strip loss.
- In a run of target B on that build, one healthy board on a slow VM marked itself `slow_link`. The cause is unknown; the tunnel between the VMs may have been late.
- The cost at the usual load was not measured against the previous commit. By construction it is two samples of the CPU time a second, and about 7 probes after each late answer to gossip.
- *Slower* is detected at a mean wait of 12 ms, which is close to saturation, because the event loop's own pauses hide shorter waits. The kernel's run-queue time (`/proc/thread-self/schedstat`) would be an earlier signal.
- Hand-overs to a board that has recovered load their values from its card. Their share of the late calls is unknown.
- A degraded board's own devices stay slow unless they use floating addresses.
- The scripts for 5 s on real processes live in the site testbed (`degradations`). The tests in `faults/degradation.rs` wait for conditions, so only the simulator asserts the time limit.
