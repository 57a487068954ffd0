# The swarm's clocks

## Problem

"Stop the pump in 30 s" and "lights on at 06:00" must hold on boards that stop and return in any
order, and whose wall clocks start in 1970, at a saved time, or at a wrong one.

Release 0.2.0 had one counter for both. Each node added its monotonic time and adopted any higher
value. That was a wrong guess in four ways:

- Stop 3 of 5 nodes, and 45 s later the others. Start the three, set a 30 s timer, start the two. The
  counter steps forward, and the timer fires at once. The stated bound of 60 s on such a step was false.
- The date lagged by every outage, for good.
- `init` took the date from one board.
- A read-only method saw time go back across a restart, because only writes stored it.

## Durations

These options were compared by reasoning. The first survives as the mutation
`measure_delays_in_swarm_time`.

| Option | Flaw |
| --- | --- |
| One counter that adopts the highest value | Any step shortens every pending delay. Even without an outage, a board that was cut off for a day and is 100 ppm fast brings a step of 8.6 s. |
| One counter that never steps | Nodes disagree for good, so a failover is a step. No outage counts. |
| A clock per cell, restarted at each failover | Outages never count, and an expiry cannot be checked on another node. |
| A counter agreed by consensus | Each cell's timers would depend on one more majority. |
| Bounds on timelines (chosen) | An instant has about 13 bytes instead of 6, and instants have no total order. |

A *timeline* is the monotonic clock of one start of one node. Each node keeps, for each recent timeline,
a lower and an upper bound on what it reads now, or would read if it still ran. An instant is a point on
a timeline. A timer compares the lower bound now with the upper bound then, and an expiry does the opposite.

- Bounds widen by 200 ppm of local time, and by the round trip that carried them. A restart keeps the
  stored lower bound and drops the upper one: that is an outage of unknown length.
- Every node's bounds are true, so merging is intersection. No node coordinates it.
- A late node, or a majority of wall clocks, narrows only the timelines from before the outage. Delays
  that began after it are on a newer timeline.
- Nodes prefer the running timeline that started first. That keeps the table short, and affects no promise.
- The table holds 32 timelines. A host moves a timer to the current timeline before its own is dropped.
  Up to 12 entries are [reserved for former references](bugs/network-outage-drops-timelines.md).

## Calendar time

An *anchor* ties UTC to a timeline. It is valid while that timeline has an upper bound, so "verified"
needs no rule of its own for outages. The owner of the preferred timeline polls the wall clocks and
corrects the anchor.

An operator's `time set` verifies the date but measures no outage. If it did, correcting a date that
had been wrong before the outage would end every delay.

For the same reason each wall clock votes on an outage with the difference of two of its own readings.
The result is the bound that a majority supports on each side.

A majority is not enough. Boards that lose power together and resume at their saved times agree to
the second. So a clock votes only with evidence that it ran or was set: the kernel's NTP status, an RTC
that agrees, an unchanged boot with matching uptime, or agreement with verified time. Judging by the
size of the gap was rejected: a service that is stopped an hour before the power is cut shows a plausible one.

For reads that never go back:

| Option | Flaw |
| --- | --- |
| Store the time on each read | Each read becomes a replicated write. |
| Resume at a stored limit, and stand still until the estimate reaches it | Calendar timers stop for up to a minute. |
| Resume at a stored limit, and run on (chosen) | Unverified time can be ahead after an outage that is shorter than the lease. |

The lease lasts until the next write of the `observations` file, which exists anyway, and applies only
if the outage was not measured. Otherwise a single node in a crash loop would speed up the site's time.
Each node writes at random intervals with a mean of 1 s per member, between 5 and 30 s, and after each
change of the timelines or the anchor.

## Measurements

In the simulator, with oscillators within 50 ppm and up to 1 ms of latency
(`cargo test -p cellswarm-simulator clocks:: -- --nocapture`). The width is the largest distance between
the two bounds on any node.

| Situation | Elapsed | Width |
| --- | --- | --- |
| 100 nodes | 1 s | 14 ms |
| 5 nodes, from the end of a partition of an hour | 60 s | 12 ms |
| 100 nodes, across a power loss of 600 s | 616 s | 1,324 ms |

## What failed

- Timelines were first kept by their period of use times 1,000, so that the short-lived ones of a site's
  start would not displace older ones. A test with 64 restarts lost the upper bound of a pending delay,
  because a full table dropped a recent timeline. The bonus is now at most 2 minutes.
- A random seed found that a resumed estimate got no new lease, so a second power loss set time back.
- On real processes, `time set` to an earlier time left the other nodes unverified: they took the new
  epoch, but raised its estimate with the old anchor.
- Two random seeds set time back by 13 and 492 ms across a very short outage of the whole site. Verified
  time resumed at the midpoint of the measured outage, which can be too early, and lost a lead that was
  being slewed. It now resumes at the upper bound, limited by the lease, unless a node kept running.
  The resulting lead is about 0.5 s, so a lead of up to 0.75 s counts as verified.
- That alone failed in 8 of 1,000 runs of repeated outages: an immediate second outage was measured with
  a lower upper bound. Handlers now wait until the resumed estimate is durable, and a lease starts on
  the anchor's timeline.

## A change of host

Seed 65504179119021 set time back by 17 ms when a cell moved between two running nodes. The new host's
unverified estimate lagged the previous host's by more than the duration of the handover.

The earlier reading was a writing handler's, which the cell's `CalendarFloor` covers. The simulated engine
did not set `Effects::has_read_time`, as the Wasm and JavaScript engines do, so it never stored a floor.
It now sets the flag, and a test fails over to a host that lags by 600 s.

Seed 99424760199462 then set time back by 44 ms. A read-only run showed the unverified time of a host
that lost power at once. The surviving node's estimate was about 0.9 s behind. Two gaps of the same kind
were known from reasoning: a step that no node had stored before a power loss, and a lead that wall
clocks undid at a restart.

| Option | Flaw |
| --- | --- |
| Store the floor on each read | Each read becomes a replicated write. |
| Send the time in `Confirm` and `Promise` | The one replica that both majorities share can restart and forget it. |
| Delay handlers after a takeover | It slows every failover, and the skew of unverified estimates has no bound. |
| Store a limit 1 s ahead | A cell that is polled each second writes on each read, and a longer limit makes each failover a large step. |
| Store a lease that grows with elapsed time (chosen) | One write per 10 s and cell whose read-only methods read the time. |

The lease holds a calendar time and an instant. Its host may show that time, plus the lower bound of the
time since the instant, plus 250 ms, for at most 10 s. A step exceeds that limit, so the read that sees it
stores it. The next host starts from the same sum with the upper bound, which is about 250 ms ahead. After
an outage of unknown length it uses the full 10 s; a longer lease would stop the cell's clock for longer.
No node's clock has to be stored or current, so one mechanism closes all three gaps.

A host that had not yet heard of a `time set` used to overwrite the floor with its older epoch. It now
shows the floor, unverified, and stores nothing. Making the node adopt the cell's epoch was rejected: the
floor can be hours old, and would set the node's other cells back. An epoch can also be lost for good, if
power fails before any node stores it, so after 10 s of hosting the host's own epoch prevails.

A read-only call of a cell that does not exist runs at the ingress. That invocation had no calendar time.

## Failed runs and absent cells

An error message or a log line can show the time, but only a successful run stored a floor. The flag
`has_read_time` moved from the effects to the outcome. A script whose process dies counts as having read it.

A read of an absent cell used the clock of its ingress, so two ingresses could show times in either order.

| Option | Flaw |
| --- | --- |
| Create the register, marked as deleted | Reads of arbitrary names fill the disks and the directory. |
| A lease in the directory cell, taken by every lookup | Reads that never use the time cause writes. |
| A new cell asks the directory when it first reads the time | An existing cell would need the directory. |
| A lease in the directory cell, taken after a run has read the time; the run is repeated (chosen) | Such a read costs two lookups and two runs. |

The directory cell already decides that the cell is absent, so the same step gives it a time. That is at most
one write per directory cell in 10 s, of constant size. The creation must pass the floor on, or the first
host could go back. It cannot travel with the creating request, because another request can arrive first. So it
is part of the initial value. Each repetition of the creation must install the same value, so the directory's
entry ends with the floor, about 8 bytes, if there is one. Stored entries have none, and read as before.
