# An independent check of what devices see

A model that had not written them read [spare packet IDs](spare-packet-ids.md), [shedding](device-shedding.md) and the deletions that a bridge reads against the manual,
and recorded commands and publishes under faults. All runs used processes on one loaded x86-64 machine.

## Faults

| Effect | Cause | Found by | Test |
| --- | --- | --- | --- |
| A shed `mosquitto_sub -V 5` exited, so a healthy site lost a device for good | [libmosquitto](#clients-that-do-not-return) does not connect again after a DISCONNECT. A shed client now gets none. | Real clients at a node that sheds every idle connection | `sheds_only_connections_that_lose_nothing` |
| A shed bridge published its retained reading again, which then ran again | A bridge that only publishes has no wildcard. Bridges are no longer shed. | The same | The same |
| A bridge's wildcard got no SUBACK and no value, and five nodes used 2.3 cores meanwhile | Each notice of a deleted cell took 136 bytes, so 30,840 exceeded the 4 MiB of a node's queue. The link then started a new session, which repeated the listing. A resumed pattern could do that too. The notices now share one allocation, of at most 3 MiB. | The measurement below | `deleted_cells_exceed_the_queue_of_a_link`, which did not end before |
| A node shed a client whose session expires after 1 s, which can lose its commands and filters | Any persistent session counted as one that queues commands. It must now last the 30 s that a shed client has to return. | Reading | `sheds_only_connections_that_lose_nothing`, which failed before |
| After 16,384 deleted cells, a bridged broker could keep a value that a command had replaced | The deletions took all states of the bridge's topics. Values now have as many again. | Reading; not reproduced on nodes | `deleted_cells_leave_room_for_retained_values` |

## Histories

No run of this table repeated a command at QoS 2, reordered one, or lost one without a report. Each had MQTT 3.1.1 and 5, QoS 1, and both kinds of QoS 2 client, while nodes were killed, paused and cut off.
A *forced* build had a temporary change that sheds each idle connection about every 4 s, also in a cut-off room. Nine runs, with 119,452 executions, used the last code before the release.

| Check | Runs | Executions | Missing doses of persistent sessions |
| --- | --- | --- | --- |
| `shedding_history.py`, which is new and accepts no missing dose: without faults, with faults, and in a cut-off room. Seeds 1 to 3 and 31 to 33; 120 connections were shed. | 6 | 59,957 | None |
| The same, forced, with seeds 11 and 21; 5,350 were shed | 5 | 74,782 | None |
| `room_history.py` in one room: seeds 9002, 9013 and 9102, and 9005 forced | 4 | 98,360 | None; groups are not counted |
| The same with roaming devices: seeds 9004, 9012, 9104 three times, and 9014 forced | 6 | 66,807 | 28, of one QoS 2 wildcard in the first run of 9104, with reports |
| `device_history.py`: seeds 9001 twice, 9011 and 9101, the upgrade with 9003 and 9103, and 9006 twice, forced | 8 | 105,327 | 129, with reports. The 79 of six runs were examined: 67 of the cell that the test deletes, and 12 single attempts of groups. |

- The logs of the run with 28 missing doses were not kept, and two repetitions of its seed missed none. The cause is unknown. An [earlier run](spare-packet-ids.md#results) had such a loss at a device whose filters a room could not confirm.
- The shedding histories had 22,487 and 22,516 executions at QoS 1 with MQTT 3.1.1 and 5, and 44,868 at QoS 2 with each. At QoS 1, a new connection repeated its last dose 135 times, as MQTT permits, and only in runs with faults.
  All 22,434 publishes ran once and in order, including those that crossed a close. Without faults they had no message IDs, and no will ran.
- An unmodified node sheds nothing while it is cut off, or for 15 s after a member has returned. In those runs with faults, only the first round shed connections.
- `publish_history.py`, forced, with seed 9007: 31,344 publishes ran once and in order through 1,441 shed connections.
- The simulation of delivery had no violation with seeds 500,000 to 519,999.

### Four more roaming runs

The profile-guided b37f41a7 then ran the roaming history with seeds 7113, 9104, 9201 and 9202, side by side, with 31,035 executions. **One of them reordered a command.**

- **Seed 9201.** A persistent MQTT 5 session with a QoS 2 wildcard got the retained value number 15 of a cell on two connections, while a zone was cut off. A connection just after the heal
  then executed that cell's earlier `rinse`, number 14. The devices keep adding and removing the filter of `rinse`. So the first two connections probably used a copy of the session that lacked
  it, and passed the command without a report; the same device had such a report for another cell. That was not traced, and no test shows it.
- **Missing doses.** Seed 9104 missed 41 of one device, and 9201 missed 49 of three, at QoS 1 and 2, with and without a wildcard. Most reports say that a later event passed the command while the session's filters or routes were unconfirmed.

Next: draw rule changes and roaming between zones in the simulation of delivery, whose connections all belong to one zone.

TLS, floating addresses, slow disks and 32-bit boards were not part of these runs. The new checker's own test shows that it finds each kind of violation.

## Changed tests

| Test | Verdict |
| --- | --- |
| `room_history.py`, `wildcard_that_returns_without_the_record…` | Stricter |
| `random_runs_keep_the_invariants` | As strict with one topic. With two, it requires a command on only one of them, which is a known issue. Half of the seeds still have no zone. |
| The tests of blocks in `spare_blocks.rs` | Stricter: every dose must also be executed. |
| `wildcard_of_an_absent_device…` | As strict. The device leaves at the earliest time that it may, and a mutation fails the test. |
| `deletes_a_value_at_a_bridge_without_a_session` | Stricter: it checks the topic and the retain flag. |
| `a_command_takes_one_write…` | As strict: the count is still exact, and includes the disconnection. |

A comparison of each function's tokens showed that the split of the outbox, events and timers only moved code and changed receivers.

## Clients that do not return

After the DISCONNECT of MQTT 5, `mosquitto_sub` 2.0.11 exited with status 0. With MQTT 3.1.1, which has no such packet from a server, it connected again, and so did paho 2.1 and a Mosquitto bridge with MQTT 5.

A node also sends DISCONNECT when it stops, is cut off or was suspended, as 0.5.0 did. That is a known issue. Left to try: omit the packet for *Server Shutting Down* and *Server Busy*, which MQTT permits.
Other clients would then lose the reason, and three assertions expect it, so that was not changed just before a release.

## A bridge after many deletions

`tests/regressions/benchmark_bridge.py` deletes cells that had a value, and connects a wildcard that also matches 100 existing cells. The figures are sums over the nodes, until the client has had
no packet for 10 s. The writes include the checkpoints of that time. A range covers the successive connections of one run.

| Deleted cells | Nodes | Client | Last current value | CPU | Written | Growth of the largest node |
| --- | --- | --- | --- | --- | --- | --- |
| 32,768 | 15 | A clean session | 0.07 s | 1.2 s | 0.8 MiB | None |
| 2,000 | 5 | A bridge, before the fix | 0.4 to 0.5 s | 0.7 to 0.8 s | 4 to 22 MiB | None |
| 16,384 | 5 | A bridge | 4.5 to 5.9 s | 8.0 to 8.5 s | 80 to 193 MiB | 11 MiB |
| 32,768 | 15 | A bridge | 5.5 to 13.5 s | 36 to 37 s | 410 to 593 MiB | 8 MiB |
| 32,768 | 5 | A bridge, before the fix | None | 23 s | 0.3 MiB | 4 MiB |
| 32,768 | 5 | A bridge, in one run | 6.6 to 8.1 s | 16 to 17 s | 204 to 274 MiB | 19 MiB, to 73 MiB |
| 32,768 | 5 | A bridge, in another | Disconnected after 55 of them, and 18,605 deletions | 5.8 s | 292 MiB | 14 MiB |

The rows before the fix used a profile-guided build, and the others a debug build. Each read wakes its cell, which is an election with writes at five replicas.
In the last row, the awake cells put the node under memory pressure, which divides a token's memory by 8. A persistent session's wildcard reads the cells that were deleted since its oldest filter in the same way.

That is a known issue. Left to try: a dormant replica that answers the read without an election, reading the existing cells first, and a session that stores up to when it has seen the deletions.

## A compaction of senders

A scripted host had a full sender log of 512 KiB, with about 42,000 records, and long replies of other senders caused the compactions. A temporary timer in a debug build measured each.

| Senders | Compaction | Of that, counting the log's records |
| --- | --- | --- |
| 301 | 2 to 7 ms | 0.5 to 1.5 ms |
| 1,901, of which 1,700 have a slot | 2 to 15 ms | 0.5 to 1.5 ms |
| 19,301, of a possible 33,792 | 21 to 44 ms | 0.5 to 1.0 ms |

So the new pass over the log is a constant of about 1 ms, and the senders dominate.
