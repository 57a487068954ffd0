# Load shedding

## Problem

Ten boards answered about 20,000 messages/s over the binary protocol when they were offered 22,400. Offered 48,000, they answered 17,000,
and 9,900 in the worst second after one board failed. Offered 160,000, they fell from 10,000 to 4,500. `fault_28` had been loosened in four ways
([code-review.md](code-review.md)), and still failed at times. [flow-control.md](../docs/flow-control.md) describes the present design.

All figures are from 8-core VMs, which differ in speed and drift. A row is one run unless it says otherwise, so differences under 10% mean nothing.
The *site* is `overload-strip-loss` or `device-overload-strip-loss` on 10 boards, in an optimized build. `fault_28` has 7 nodes of 0.1 core, in the dev profile.

## A turn releases a batch

The log showed 2.6 records per answer, where one proposal writes 5. Admission served the least served cell one request at a time, which is the order
with the most proposals. A cell's turn now releases all of its waiting requests, so a longer queue makes each answer cheaper.

The site at 48,000/s, with the switches of a70c38e. Each row but the first two changes one thing in the second.

| Design | Binary: before the fault; worst second | MQTT |
| --- | --- | --- |
| The request gate | 16,600; 9,900 | 9,400; 6,800 |
| **Batches, screening, and retries at the host** | 31,000; 25,900 | 22,900; 16,500 |
| One request per turn | 22,100; 13,500 | |
| A refused call is retried through another node | 31,300; 18,300 | |
| A host limits all busy cells, also for its own ingress | 29,800; 23,800 | |
| Only every fourth request of a batch counts in the window | 35,800; 24,900 | 21,100; 18,600 |

A retry through another node looks like a quiet cell there, goes first, and then costs two nodes. The window discount did not raise the binary worst second, and was removed.
So was a window that is capped by the answer rate (f443304): it regrew too slowly, and the first two seconds of `fault_28` fell as low as 35% of the capacity.

Letting hosts limit only dominant cells (e729289) looked simpler. But in the simulator, the fourth second after a heal then had 1,575 answers instead of 2,665.
A host now exempts only streams and its own ingress, whose window follows the same delay.

## Screening replaces the gate

The gate kept a second usage sketch, three limits and a bucket of recent refusals, all to guess what admission would do. A connection that has had a refusal now sends
the cell IDs of its input to the event loop, and admission answers with the predicate that it applies to every other call. The simulator therefore tests that predicate too.

In a profile of a board that screened about 9,000 calls/s, decoding, the predicate and encoding had about 1% of the samples: 0.2 µs per call, without the kernel's share.
The system calls are limited by reading a screened connection every 80 ms. An earlier measurement had 15 µs for a refusal after parsing and queueing.

Counters by reason then showed three kinds of waste in `fault_28`, each of 400 to 1,300 calls in a bad second, on a node that answered about 1,500:

| Waste | Cause | Change |
| --- | --- | --- |
| Calls were accepted, and refused after their wait | A cell below its share could exceed the queue's limit without a bound | It may have 8 calls. An accepted call waits for up to half of its timeout. |
| Healthy cells counted as stalled, and their backlog was dropped | A batch is answered at once, so answers are far apart | The stall timeout is 1.2 s during overload |
| The host refused what its own ingress had admitted | | See above |

With 28 cells per node, all calls waited for the slow start of their flows and none for the window. The node then saw no overload, and held 4,000 calls.
Such calls now count while the node is congested, and a local host has no slow start during overload.

## Backpressure in the Rust client

Ten times the new capacity is 28,000 calls/s per board, which alone about fills its link. No node can prevent that, and TCP's backpressure would
delay the quiet cells of a connection. So the client refuses calls to a refused cell itself, until an earlier one is answered. The application's rate does not
change. About half of the offer reaches the nodes at three times the capacity, and a quarter at ten times. The Python and TypeScript clients do not do this.

- The first version left cells unreadable for good. The client took its own refusal for a response, and so kept a failed node responsive. The limit of 4,096 calls per connection already had that fault.
- Hedges and retries were each allowed for a tenth of all requests, which at ten times the capacity is the capacity: one run had 515,000 hedges and 603,000 retries. Only successes earn them now.
- Each call to a failed node ends with an unknown outcome and is repeated. An overloaded node that falls silent therefore gets no more calls to busy cells.

Without that backpressure (`X_NO_BACKPRESSURE` of 197f19c), nearly all calls reach the nodes. Two runs each, on two VMs:

| Multiple | Capacity | Goodput before the fault | Worst second, of the survivors' capacity | Worst failover of a quiet cell | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 3 | 48,000; 46,000 | 43,200; 39,700 | 71%; 75% | 2.2; 1.9 s | 45; 44 MiB |
| 10 | 32,100; 32,900 | 14,900; 11,100, falling | 17%; 11% | 2.7; 2.5 s | 59; 61 MiB |

In the first row, 100,000 refusals/s took 10 and 14% of two cores. So **a refusal costs 2 to 3 µs in all**, nearly all of it outside the screening.
Less that cost, the worst seconds have about 83 and 91%. The second row is a collapse. There the calls alone fill each link, and the load generator
saturated the VM and lagged by 4 to 6 s. The two causes were not separated.

## Results

The site, with a capacity that is measured before each run. The worst second is a share of the running boards' capacity, with no allowance for refusals.
The runs precede the last two changes, to limited flows and to hedges. One further run of each of the first three rows after them had 103%, 107% and 86%.

| Protocol; multiple | Capacity | Worst second | Worst failover of a quiet cell |
| --- | --- | --- | --- |
| Binary; 3 | 34,300; 49,500; 40,200 | 99%; 95%; 96% | 1.72; 1.39; 1.29 s |
| Binary; 10 | 29,900; 28,300; 41,800 | 94%; 96%; 99% | 1.53; 1.59; 1.71 s |
| MQTT; 3 | 25,800; 28,600; 35,200 | 97%; 84%; 91% | 1.84; 1.84; 2.07 s |
| MQTT; 10 | 25,300; 30,500; 30,800 | 94%; 90%; 91% | 1.76; 1.75; 1.43 s |

The goal of 1.5 s is missed in most runs. A probe of a flooded cell can be refused several times: in one run, three took over 5 s, and up to 8.9 s.

`fault_28` has its original floor, definition of overload, routing and retries again. Its floor is 50% of the survivors' capacity.

| Protocol; cores | Runs | Worst second | Failed runs |
| --- | --- | --- | --- |
| Binary; 8 | 13 | 43%, and otherwise 54 to 90% | 1 |
| Binary; 2 | 6 | 52 to 84% | 0 |
| MQTT; 8 | 4 | 69 to 94% | 0 |
| MQTT; 2 | 4 | 63 to 81% | 0 |

**The binary test can still fail**, and an earlier MQTT run failed beside several builds. Five nodes of 0.1 core must take over about 150 cells, and that trades against the failover time.
With a window of a quarter or an eighth of the queue's limit (48d92cd), the failover took 1.0 to 1.9 s instead of about 3 s, but all five runs had a second below the floor.
Turns of at most 48 handler runs made no clear difference. A cheaper takeover is the next step: loading values alone had 11% of the CPU in the worst two seconds.

## Wrong guesses

- A larger window would remove the dip in `fault_28`. With 16 times the increment, the worst second was 3,520/s, no better than before. The nodes' CPU was never idle.
- Batches would give `fault_28` the same gain as the site. Its 200 cells get 70 messages/s each at capacity, so they had batches already.

## Other throttles

The gate is gone. The proxies' queues, the MQTT publish window, the limit on connections after a start, and the script worker's drain rule remain.
They bound a host's fan-in, a connection's memory, the spread of devices and the engine's batches, which admission does not see. Removing them was not tried.

## Attempts to widen the margin of `fault_28`

Its floor is 50% of the survivors' capacity in every second, and the worst second is usually the third after the fault. The table has the mean of that second, in the dev profile.
The first six variants ran in turn on each of 18 VMs. The last ran later, six times on each of 14 of them.

| Variant of c77c844 | MQTT: mean; failed runs | Binary: mean; failed runs |
| --- | --- | --- |
| None | 76%; 0 of 12 | 64%; 1 of 6 |
| At least 128 runs per turn | 76%; 1 of 12 | 68%; 0 of 6 |
| Turns stay long while ready cells wait | 74%; 1 of 12 | 66%; 0 of 6 |
| A congested host merges changes for 240 ms | 69%; 1 of 12 | 66%; 0 of 6 |
| No copy of a pending request for 400 ms | 75%; 1 of 12 | 70%; 0 of 6 |
| 8 concurrent takeovers instead of 48 | 88%; 0 of 12 | 71%; 0 of 6 |
| The same only for idle cells on a congested node (89b275c) | 71%; 2 of 48 | 66%; 1 of 36 |

The lower limit for all cells looked best, but its MQTT runs also measured a 10% lower capacity, which flatters the ratio. It would also delay timers on a node with many cells.
Its narrower form gained nothing, and was removed. So each of the two tests still fails in a few runs of a hundred.
