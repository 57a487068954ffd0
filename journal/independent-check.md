# The independent check

Each release is checked from outside by an author who did not write its code. The checks are model-written,
share no code with the project, and are not in the repository.

## The second check of 0.4.0

Another author extended the first check, below, and ran it on a release build of c77c844 on an 8-core VM.
**No write was lost, repeated or reordered, and no reply was wrong. Four of six runs passed; two failed, with findings 3 and 4.**

| # | Severity | Finding | State |
| --- | --- | --- | --- |
| 1 | High | A will ran after DISCONNECT, if a new persistent client had connected and left while its record had no majority. | Fixed in ac6ab37, with a test |
| 2 | High | A will ran twice if the answer to its connection's claim was lost. The connection then had two epochs, and the will two message IDs. | Fixed in be1b601, with a test |
| 3 | Medium | During a flood of other cells, single MQTT devices of a busy cell wait up to 56 s for an acknowledgement, and a new publish after a fault took 9.7 s. | Open, and not traced. The build of the first check reached 58 s. |
| 4 | Low | A new HTTP pattern stream got a one-shot command that was acknowledged 7 ms before its request. | Open; once in 6,207 subscriptions. A node drops only commands that are older whatever the clock skew, which probably explains it. |

In **finding 3**, the late cells were offered 40 to 150 messages/s, and most flooded cells about 9, so they were above their fair share.
In two runs whose logs were read, the hot cell's elections took under 0.5 s, and it answered other devices meanwhile. No write to a cell
with up to 6 messages/s took over 3.2 s while it had a majority. The longest wait of a device was 8 to 56 s in six runs with faults.

| Added check | At c77c844 |
| --- | --- |
| Time never goes back in failed reads and writes, in absent cells, or through a cell's creation | 165,536 readings; one run steps the clock 19 times |
| A call that is sent once and gets `overloaded` has no effect, over HTTP and raw binary frames | 256,969 refusals |
| Values of up to 160 KB equal a model after splices and range writes | 60,149 comparisons; all nodes were killed seven times while one merged snapshots beside a checkpoint |
| Payloads and state decode as `JSON.parse` and Python do | 24,001 documents |
| A will runs once, and not after DISCONNECT to a healthy node | 7,276 connections |
| A new HTTP stream, often at a paused node, gets no earlier command, and gets the next one | 6,207 subscriptions |
| A slow HTTP stream stays in order or reports a gap; a node stays within 64 MiB | The peak was 54 MiB, counting the anonymous memory of its children. |

| Run | Nodes | Writes | Result |
| --- | --- | --- | --- |
| Ten faults, 1% loss | 15 | 112,055 | Passed |
| All faults at the hot cell, 3% loss | 20 | 204,944 | Finding 4 |
| 300 large cells, 30 slow streams, six restarts of all nodes | 7 | 75,132 | Passed |
| A flood, with all nodes on two cores | 9 | 54,631 | Finding 3 |
| Steps of the clock | 9 | 16,783 | Passed |
| An upgrade under load from the build of the first check | 7 | 46,505 | Passed |

The relay test passed with seed 24, and so did the will tests and the 11 scripts.

The checks can fail. Each of 32 corruptions of a history was detected. The build of the first check fails with earlier commands, and with
times of absent cells that go back. It does not fail the check of failed runs, which only a corruption has triggered.

Two failures were the check's own. One partition put its supposedly healthy nodes in the minority, and one upgrade run counted a known
defect of the older build.

Not checked: the loss of unsynced writes, wiped disks, wrong wall clocks, outages of unknown length, calendar and periodic timers, delayed wills,
backups, floating addresses, TLS, the client libraries, more than 20 nodes, and a board's CPU and link limits. No run was sized to make a node defer its subscriptions' reads.

## The first check of 0.4.0

The author wrote both checks from the promises and the manual. Of the source, only the reporting of MQTT drops was read
beforehand. The main runs used a release build of 807c5f1, on an 8-core VM shared with other builds.
**The check under load passed there. The relay test failed in one of four runs, with finding 1.**
After its fix, all checks were repeated and passed.

### Findings

| # | Severity | Finding | State |
| --- | --- | --- | --- |
| 1 | High | A new filter across cells, on a node that has just been paused, gets one-shot commands from before its SUBSCRIBE. A relay with a clean session that moved there executed a command twice. | Fixed for MQTT in 992d8aa; 0.3.0 has it too |
| 2 | High | MQTT publishes stalled for up to 10 s while their node and their host ran, also with no fault but 1% loss. It mostly hit clients that were connected to a hot cell's host. | Fixed before 807c5f1 |
| 3 | Medium | At a saturated hot cell, one MQTT client got no acknowledgement for 64 s while others were served. | Seen once, in an early build; not traced |

**Finding 1** appeared with seed 18 of the relay test. To reproduce it, subscribe one client to `cells/TYPE/+/events/NAME`,
pause its node for some seconds while ten cells each emit several commands, and send another client's SUBSCRIBE for that
filter to the node before it resumes. In four of four trials, the second client got 6 to 16 commands that were 1 to 4 s
older than its SUBSCRIBE. Filters of single cells got none. A first attempt with one command per cell reproduced nothing.
The likely cause is that `discover_cell` starts a new pattern at any segment from a peer that has not yet listed its cells,
including a segment that waited in the socket.

### Promises under load

| Promise | Check |
| --- | --- |
| Durable, linearizable, once | Each append returns its index in a list. Replies, read-only reads and the final list form one order that follows real time. A Wasm counter returns each value once. |
| A retry gets the same reply or an explicit error | Concurrent copies through up to three nodes, retries up to 150 messages later, and reused IDs with another payload |
| No divergence | Nothing is answered while three of a cell's replicas are paused |
| Failover within 5 s | Time until each busy cell answers a request that began after the fault; each client's longest wait |
| A failed run changes nothing, and no variable outlives a run | Handlers write, emit, change globals and prototypes, and then throw, reject, loop, recurse, allocate or outgrow the state. Every run tests its globals. No good run may fail. |
| Each run has its own time and random numbers | `Date.now()` lies within 2.5 s of its request and never falls; `Math.random()` never repeats |
| Publishes are durable and in order; once with an ID or at QoS 2 | Four connections send 40 to 200/s to one cell each, and reconnect with up to 200 in flight |
| A send runs once and in order, with one callback; `onError` means no effect | Both cells list each send. Some throw, and some have an expiry. |
| A timer fires once, and never early | Firings are listed; their events arrive no earlier than the call's start plus the delay |
| Events are committed and ordered, or a gap is reported | 50 HTTP and MQTT subscribers, most to cells that are idle for 8 s on average. Each must get the last event. |

A run has ten faults in random order: SIGKILL, SIGTERM, SIGSTOP and a quick restart of a host, some with a follower;
SIGKILL and SIGSTOP of two followers; SIGKILL of a power domain; SIGSTOP of a majority; a partition; and a restart of all nodes.
48 MQTT and 14 HTTP clients write to one TypeScript cell through all nodes. Seventeen corruptions of a recorded history were
each detected by the expected check.

| At 807c5f1 | 15 nodes, 1% packet loss | 20 nodes, 3% loss, all faults at the hot cell |
| --- | --- | --- |
| Writes; reads | 114,017; 3,345 | 200,385; 3,101 |
| The hot cell's messages/s | About 450 | About 1,300 |
| Sends; timers; delivered events | 2,582; 1,965; 33,841 | 2,441; 1,859; 43,366 |
| Violations | 0 | 0 |
| Slowest first answer after a minority stopped; after a restart of all nodes | 0.4 s; 0.7 s | 0.5 s; 0.9 s |

While three replicas of the hot cell were paused, other cells took up to 2.2 s. In one partition, two cells had their majority
on the side that the clients rarely chose, and got no answer until the heal. Four runs on earlier builds, with 433,000 writes,
and a shorter one gave findings 2 and 3, and no wrong answer.

### Relays

This check is in the repository: `tests/mqtt/test_random_faults.py`.

| Build | Runs | Result |
| --- | --- | --- |
| 0.3.0, without fallbacks | 3 | All fail with 20 to 94 cancelled commands delivered. Two also lose commands, and one also has a wrong order and a wrong final value. |
| Builds before 807c5f1 | 19, one of them without fallbacks | 18 pass; the other failure was the test's own |
| 807c5f1 | Seeds 1, 18, 19 and 20 | Three pass, with 75,320 deliveries and 1,862 publishes; seed 18 has finding 1 |

The 11 scripts that reproduce faults of 0.3.0 all pass at 807c5f1.

Two failures were the checks' own. The relay test allowed 2 s between a node's write and the relay's callback, but its starved
proxy read a packet 2.2 s after that node had been killed. It now bounds the write by the last time at which the socket was empty,
which is stricter and holds under any load. The other check first ordered sends by their calls' start, not by their source's commits.

### After the last fixes

| Debug build | Check under load, 15 nodes | Relay test, ten rounds | Other |
| --- | --- | --- | --- |
| 992d8aa | 109,128 writes, no violation | Seed 18 passes | The reproduction of finding 1 gets no earlier command |
| d0b856d | 107,601 writes, no violation | Seeds 18, 21, 22 and 23 pass, with 111,418 deliveries | The 11 scripts pass |
| 799d784 | 112,797 operations, no violation | Not repeated | Not repeated |

At d0b856d, the slowest first answer took 1.2 s after a minority stopped, and 1.4 s after a restart of all nodes. Two cells again
got no answer during the partition, probably for the same reason.

### Not checked

Finding 1 over HTTP, where its fix does not apply.
The loss of unsynced writes (SIGKILL keeps the page cache), wiped disks, wrong clocks and outages of
unknown length, calendar and periodic timers, backups, the binary protocol, floating addresses, TLS, and a board's CPU and link limits.
Wills and memory were checked only by the 11 scripts. No metric confirmed that the hot cell's requests went through its followers.
The relay test has no partition and no subscriber that acts at the PUBLISH of a QoS 2 exchange, and its bridges reconnect after 1 s.

## The check of 0.3.0

The author read the promises and the manual, but no source. The binary was a release build of 26c466b, on an
8-core VM shared with other builds. **The check failed there, with five findings, all in deliveries to MQTT
subscribers.** It found none in HTTP calls, MQTT publishes, wills, timers, sends or backups.

### Promises

| Promise | Check | Findings |
| --- | --- | --- |
| Durable, linearizable, once | Each append returns its index in a list. Replies, reads and the final list form one order that follows real time. | |
| No divergence | With 2 of 7 nodes reachable, each call gets 503 | |
| Failover within 5 s | Time until each of 10 cells accepts a write after two nodes fail | |
| An acknowledged publish is durable; QoS 2 runs once in a persistent session | The cell's list against the client's packets | |
| Publishes take effect in order, and an old connection's never follow a newer one's | Payloads have a counter and, below QoS 2, the connection's number | |
| A subscriber gets the current value, and no older command after a newer | Deliveries against the cell's list of events | 4 |
| A persistent session gets each one-shot command, once at QoS 2 | The same; also none from before its subscription | 1, 2, 5 |
| No expired event is delivered | Arrival against the acknowledgement time plus the expiry, with 0.3 s for the client | |
| A gap means that events were missed | Sessions that miss 1 or 300 events | 3 |
| Filters across cells cover new cells | `cells/relay/+/events/#` and the route filter `cmnd/+/+`, with a new cell every 3 s | |
| An HTTP event stream resumes in order | It equals the cell's list, apart from expired events | |
| A will runs once, outlives its node, and keeps its delay | 14 wills per long fault; none after DISCONNECT or a reconnect | |
| A timer fires once, and never early | Firings are counted; their events arrive no earlier than the call's start plus the delay | |
| An interrupted dose stays off | Subscribers connect as the site returns | |
| A send runs once and in order, with exactly one callback; `onError` means no effect | Both cells list each send. Some throw, and some expire. | |
| A backup is a consistent cut with every earlier write | The same check after a restore into 5 nodes. Half of the backups run while two nodes are down. | |

### Method

A run takes about 260 s on 7 nodes. 21 HTTP clients, 12 MQTT publishers and 14 subscribers choose a random node for each
request or connection. The MQTT client was written for the check, speaks 3.1.1 and 5, and uses no message IDs.
Before or after 1 to 2% of packets it closes, resets or abandons its connection. An abandoned connection
sends its last packet up to 2 s late. QoS 2 subscribers deliver at PUBLISH or at PUBREL.

Twelve faults last 7.5 s each: SIGKILL of 2, 3, 5 and 7 nodes; SIGSTOP of 2 and 5; SIGTERM of 2; partitions of 2
and 3, and a one-way partition; an outage in which 4 nodes stop and return before the other 3; and last a wipe of 2.
Two of the four runs added 35 s of faults that last about a second. A second cluster runs directed scenarios, one with paho.

The checkers can fail: each run corrupts its own history in 37 ways, and all were detected in every run.

| In four runs | Count |
| --- | --- |
| Faults | 107 |
| HTTP calls answered with 200; with 503 | 38,485; 1,314 |
| MQTT connections; injected disconnects | 7,572; 6,279 |
| Publishes applied at QoS 0, 1 and 2 | 8,417; 12,677; 19,600 |
| Deliveries of current values, one-shot and expiring commands | 20,213; 21,954; 9,451 |
| Wills that had to run; that had not to | 290; 382 |
| Timers fired; timed by a subscriber | 3,071; 2,854 |
| Sends with a reply; with an error | 11,908; 1,904 |
| Backups restored; sends in them | 8; 9,414 |
| Longest of 240 waits for a write after two nodes failed, hosts or not | 0.63 s, at a load average of 59 |

### Findings at 26c466b

| # | Severity | Finding | Frequency |
| --- | --- | --- | --- |
| 1 | High | After an outage, a new subscription across cells gets one-shot commands from up to 12 s before it. A client with a clean session executes them again. A node that had just been partitioned replayed 1 s. | 23 deliveries in 3 runs; has a scenario |
| 2 | High | A node in a minority accepts CONNECT with no session present, and disconnects 1 ms later. An MQTT 5 client must then discard its state, so an unfinished QoS 2 command repeats, although the session's record kept its majority. | 48 such connections; has a scenario |
| 3 | Medium | A session with a filter across cells is told of a gap when it resumes, once a cell has had 256 events, although it missed none. | 311 deliveries; has a scenario |
| 4 | Medium | While a record is unavailable, a current value overtakes its cell's queued one-shot commands, so a dose can follow a later stop. The order within each topic held. | 285 deliveries |
| 5 | High | A QoS 2 exchange whose event expires or is superseded gets no PUBREL, and its packet ID was reused 40 s later. The client still held the ID, and discarded the new command as a duplicate. | 2 reuses in 1 run; no scenario reproduces it |

The first checkers missed findings 1, 2 and 4. They allowed any repeat at QoS 1, excused a repeat after a client
had discarded its state, and compared events only within a topic. Listing what they had excused showed all three.
Findings 1 and 2 now fail the check; finding 4 is only counted, since the manual says that one-shot commands wait.

One failure was the check's own: it expected expired events in a resumed HTTP stream. It now requires their absence.

### Repeats

Findings 1, 2, 3 and 5 were fixed, and finding 4 is documented: order holds per topic. The check was then
run unchanged with the seed of finding 5.

| Commit | Result |
| --- | --- |
| 65a6970 | One lost one-shot command, from another cause ([subscriptions.md](subscriptions.md)); fixed in 9e25955 |
| 9e25955 | **One current value was delivered twice at QoS 2.** It is not traced. A value that is released while its session's record has no majority is known to repeat. |

### Not checked

Outages of unknown length and wrong wall clocks (all nodes shared one clock and kernel), calendar, periodic and failed
timers, deployments under load, the loss of unsynced writes, floating addresses, TLS, token limits, session expiry,
inbound routes and bridges. The checks of 0.2.0 below were not repeated.

## The checks of 0.1.0 and 0.2.0

This is a model-written check by two authors who did not write the code: one for 0.1.0, and one who
reviewed and extended it for 0.2.0. Its Python clients and checkers share no code with the project and
are not in the repository. They use `cellswarm dev`, HTTP, the binary protocol, MQTT, the command line,
signals, packet filters and the data directories, on an 8-core VM shared with other builds.

**The last run used a release build of 6aaf0d3, and all 899 checks passed.** The same checks, unchanged, were then run on
039a51e by the author of that commit, and passed too.

### Promises

| Promise | Check | Findings |
| --- | --- | --- |
| Durable | Each acknowledged write is in the final value, also after restarts of three different majorities. No write is answered within 2 s while a majority's syncs take 2 s. | 2 |
| Linearizable per cell | Reads, writes and `Cell-Version` form one order that follows real time | |
| Once | No write is applied twice. A retry gets the same reply, marked as a duplicate, or a sequence error. | 4, 8 |
| No divergence | Nothing is answered without a majority, or through a partitioned minority. An isolated or wiped node answers 503 by the deadline, never 401 or 404. | |
| Failover within 5 s | Time until 13 or 26 cells all accept a write | 5, 9 |
| An error states the effect truly | A message whose attempts were all refused is absent | 3, 6 |
| An empty, old or corrupt disk does not vote; a copied one stops the node | Commit on A, B and C only, stop them, damage C, read through C, D and E, then start A | |
| Sends take effect once and in order | The destination's list is 1 to N | 1 |
| Timers fire once, also with no request after a failure | Firings are counted, and observed in another cell | |
| Events are ordered and resume on any node | A reconnecting subscriber gets 1 to N | 7 |
| Every node serves an acknowledged deployment; one migration per upgrade | Two upgrades and a rollback | |
| A failing handler changes nothing | Exceptions, loops, allocation, recursion, oversized state | |
| The fixed interface | `cluster.json`, routes, headers, error codes, `kv` edge cases, deduplication, commands, `dev` resuming | |
| MQTT publishes are durable and in order | Pipelined publishes through the faults; both versions, message IDs and wildcards without faults | |
| A backup restores state, deduplication, types and timers | 7 nodes into 3; 0.1.0 into 0.2.0, and back | |
| The data of 0.1.0 opens unchanged, and 0.1.0 then refuses it | SIGKILL under load, then all nodes or a few at a time start 0.2.0. Values, stored replies and replica IDs remain; the refusal changes no file. | |
| One token cannot exhaust another's memory | Stalled uploads, partial frames and slow readers; the request budget returns afterwards | |
| A node stays within 64 MiB, and serves its other cells | Floods of reads of 200 KB values | 10, 11 |

### Method

Three workloads each make the order of writes visible, so no checker needs a search.

- **Lists.** 24 HTTP clients append unique values and read them back, with Zipf traffic on 14 cells and
  one new cell per second. Two TypeScript cells also send, emit and set timers.
- **Counters.** Message `i` of a key adds 4 to the power `i`, so each value shows which messages were
  applied, and how often. Nine senders keep up to 1,200 messages each in flight, on one hot cell and 400
  others, at about 2,000 messages/s in total. This covers batched votes, the sender cache and backlogs.
- **Documents.** 16 clients splice, move and delete in values of up to 200 KB and in 500 keys with shared
  prefixes. A model replays the edits and compares every read of the whole state. A 1 MiB cache and the
  restarts make nodes rebuild values from stored deltas. A packet counter showed that relays were used.

Clients retry through other nodes. Lists and counters also use concurrent duplicates, late retries,
deadlines of a few milliseconds and messages without an ID. Each run injects its faults in random order:

- With lists, on 5 and 10 nodes: kill a power domain, two nodes, all but two, or all, also during a repair;
  terminate or pause two; wipe, corrupt or truncate two directories; restore an old one.
- With the others, on 5 and 7 nodes: kill, pause or wipe hosts; kill or pause relays; promote stale followers;
  partition the host; cut relay links, or random links one way; lose 15% of packets; limit links to
  10 Mbit/s; delay syncs.

The checkers can fail. Each run injects 15 or 18 kinds of error into its own history, and all were
detected in every run. A control run breaks promises on real nodes: it rolls every disk back, and
claims a partition and slow syncs that a majority does not have. The checkers reported all three.

| At 6aaf0d3, with the part of the upgrade runs that 0.1.0 served | Count |
| --- | --- |
| Faults | 84 |
| Messages; acknowledged writes; reads | 794,964; 534,232; 242,947 |
| Stored replies; MQTT publishes | 91,415; 40,591 |
| Edits; states compared with the model | 20,830; 6,937 |
| Sends; timer firings | 6,934; 1,384 |
| Violations in these histories | 0 |
| Failovers | 41: median 0.32 s, longest 0.65 s |
| Longest wait for writes after a fault ended | 1.78 s |

The same runs passed at 470d4ec, and found only finding 11 at 9de251b. The check of 0.1.0 had 126 faults
and 112,709 messages, and ended at b6c748a. It also ran `demo`, and 62 variants of files as users save
them: 51 were accepted, and 11 invalid ones were refused with a line or cause. Those two were not repeated.

### Findings

No random history had a wrong answer. Findings 1 to 4, 6, 8 and 11 came from reading the code, and were
then reproduced from outside. Findings 1 to 8 are from the check of 0.1.0, which also had 9 and 10.

| # | Severity | Finding | State |
| --- | --- | --- | --- |
| 1 | High | A committed send was dropped if its destination's outbox was full. A 4 s outage of the third cell in a chain lost 30 of 200; a burst with no fault lost up to 58 of 100. | Fixed |
| 2 | High | Node-assigned message IDs repeated if a disk was rolled back and the site stopped before any peer had stored the lost boot. A new write got an old write's 200 and was dropped. | Fixed in c7b880f |
| 3 | Medium | In a failover, up to 62 of 350 concurrent first attempts got `sequence_expired` although they had taken effect. | Fixed |
| 4 | Medium | In a failover, first attempts get `Cell-Duplicate` (32 of 60) or `already_applied` (28), because the ingress retransmits. | Documented |
| 5 | Medium | One failover took 4.98 s, with `overloaded` at low traffic. One of five nodes was killed just after two wiped ones were repaired. | Probably finding 9 |
| 6 | Low | A late retry of a message that ended in `handler_error` was told that it "took effect". | Reworded and documented |
| 7 | Low | A subscriber of a cell that does not exist yet gets its first event up to 0.5 s late. A first 500 ms dose arrived as on and off 60 ms apart. | Open |
| 8 | Low | With no fault and no message ID, 2 of 80 calls with a 180 KB reply got `already_applied` instead of the reply. | Fixed in c7b880f |
| 9 | High | Failovers took up to 9.3 s shortly after two nodes were wiped and repaired; 4 of 27 exceeded 5 s. | Fixed in 5de29b4: none of 36 exceeded 0.65 s |
| 10 | High | 2,000 pipelined reads of one 200 KB value took its host to 94 MiB, with no fault. Withheld replies were limited only by count. | Fixed in 298ff2c: 26 MiB, and 44 MiB with 42 such cells |
| 11 | Medium | That fix starved other cells. Beside 42 flooded cells a small call took 4.9 s, and after a first correction a 2 KB read took 6.5 s. | Fixed in 470d4ec: 0.05 s |

**Finding 2** needed two fixes. The first gave each boot a random sequence offset, but after
`sequence_expired` the ingress continued just above that cell's highest sequence, which the lost boot may
have used for another cell. Of 14 acknowledged adds, 12 were applied. The ingress now jumps a random distance.

**Finding 9** appeared when a 4.84 s failover followed a wipe, as in finding 5. Repeating that pair of
faults reproduced it under load, but not on an idle cluster. The first guess, a stuck state transfer, was
wrong: metrics showed that every cell had a host. The wiped nodes lacked the types' code. Each fetch had
chosen its peers before it waited for a shared lock, and then spent 1.5 s on each dead one.

**Finding 11** arose because a cell with large replies refilled the node's budget in the poll that released
it. The final formula was proposed by the author of this check. Cells whose replies all exceed 128 KiB
still compete in no fair order.

One failure was the check's own: it sent an edit above the 512 KiB limit, which was correctly refused.
An edit now has at most two 200 KB values.

### Not checked

The loss of unsynced writes (SIGKILL keeps the page cache), disk errors, duplicated packets, rates near
capacity, more than 10 nodes, `too_many_senders`, `Retry-After`, TLS, token revocation, key rotation, MQTT
routes and fencing, `drain`, `reboot`, `recover`, the client libraries and the dashboard's content.
