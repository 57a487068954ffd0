# An independent check of the changes to the core

A model that had not written them read the changes since c4a88e2 to the store, the rollback check, the clock, takeovers and packing, and the new
layout of the executable. It compared them with the guarantees, the protocol and the storage format. It found no lost write and no wrong answer.

## Promises

An acknowledged write survives any minority and a power loss during any job of the store. No delta is applied after a lost one. A restarted node votes only
after its witnesses have answered or timed out. Safety depends on no pre-vote. No timer is early or fires twice, and none is lost by packing.
A node builds from a git URL, and keeps running while a package replaces its file.

## Checked

| Check | Result |
| --- | --- |
| 3,000 random schedules from seed 196335504813696, with the failure reports and the ordered loads; 2,000 from seed 118080941769774, with the last changes to the balancer and to health | No failure |
| The store's tests with `SEED_FACTOR=8`, which include a power loss at every step | No failure |
| A rollback check in which only peers that are no witnesses answer. No random schedule has enough nodes for it. | It takes the whole 2.4 s. The new `node_waits_for_silent_witnesses` passes on ten seeds, and fails with a limit of 1 s. |
| `cargo install --locked --git`, with a space and a comma in the target directory | It builds, with 13.7 MiB of code in the ordered section. |
| Three nodes of that build, whose file was replaced by 0.5.0's and then evicted from the page cache as far as it was unmapped | Their first deployment, a checked load, a backup and the stop succeeded. |
| The build script and the unmapping in a small program, on x86-64 | They work with lld and GNU ld, statically linked, without PIE, and with segments aligned to 64 KiB. Gold refuses the script, as documented. |
| An `arm64` release build, with `scripts/test-architectures` | It has 11.4 MiB in the ordered section, and hosted cells under qemu. |

The profile-guided build was not checked.

## Open

**Due timers wait after a blackout.** No host is down, so the cells return through maintenance and not through a takeover. That starts 48 campaigns per tick,
and a header does not say when its timers are due. In the scripted cluster, with one node as the first member of all 3,000 cells:

| After the restart | Until the last timer has fired |
| --- | --- |
| All replicas awake, as before they were packed at a start | 8 s, at 480 per second |
| All replicas packed | 10 s |
| The host stays down, and its successor takes over | 1 s |

So packing is not the cause. At that rate, 20,000 cells take 40 to 70 s; a run of that size was stopped before its end. A site's board hosts 170 cells, which take under a second.
Giving a restarted node's own cells to the queue of takeovers would fix it. That changes the load of every blackout, and was [done later](timers-after-blackouts.md) for urgent timers.

**A takeover among 100,000 replicas** is slow, and peaked at 58 MiB without script processes. It now has a row in the known issues.

**`status` with 40,000 replicas** took 18 to 42 ms of the event loop's CPU time on x86-64, in three calls. A board with 145,000 may pause for most of a second; that was not measured.

**The node that was killed in target C** needs no row of its own. Its last sample shows a fold, a fold's peak has fallen by 7 MB under a test, and the executable takes 10 MiB less.
The cause is an inference, but [the next run of 300 boards](heals-and-blackouts.md#target-c) peaked at 54 MiB.

Bursts still kill nodes, however: [570 among 1,000 boards](company.md#1000-boards), which have their own row. Reading suggests three changes for a heap profile of that case; none was measured.
A takeover could run 256 loads beside the usual 32, also while memory was exhausted. Their wait no longer slowed admission. And one partition could fill the whole cache of chunks whatever the shortage.
All three limits [apply again under memory pressure](company.md#1000-boards).

**The unmapping covers the gaps between segments.** That is harmless while the executable lies below the area of `mmap`, or has no gaps, as in every packaged build.
A static PIE whose segments are aligned to more than a page could have heap in such a gap, and a compressed executable has no file to return from.

## Changed tests

| Test | Verdict |
| --- | --- |
| `disk_use_stays_bounded`, `cell_of_a_node_stays_in_its_zone`, `check_host`, `known_issue_busy_cell_is_late` | Stricter. The first runs with a limit of one file of folds, so no test checks the bound with the default of eight. |
| `measure_takeover` | As strict: unused readahead counts toward the unchanged limit, in place of its own assertion. |
| `mostly_full_page_never_waits` | As strict, at the new boundary |
| `test_a_value_that_waits_for_a_command_delays_no_other_cell` | The first case has one more assertion, and the second is new. |
