# The swarm clock

## Problem

"Stop the pump in 30 s" must hold through a failover and a site-wide power loss, on boards whose
wall clock starts in 1970 or jumps by hours. The options below were compared by reasoning.

| Option | Flaw |
| --- | --- |
| Wall clock | A jump back delays every timer by the size of the jump. |
| Remaining time per timer | Needs a write per timer and interval, or restarts at each failover. |
| A shared clock, persisted ahead like a lease | Each restart gains the lease, so a crash loop fires every timer early. |
| A shared clock, persisted as it is (chosen) | Loses the time since the last write at a site-wide power loss. |

## Design

Each node adds its monotonic time to a base, and adopts any higher value from a handshake, from
gossip or from a cell's stored time. Values are rounded down and never corrected for network delay,
so the swarm runs at the rate of its fastest oscillator. A unit test checks that 100,000 exchanges
and restarts gain no millisecond.

## Flash cost

One atomic file replacement every 3 s is 28,800 a day: about 0.5 GB at an assumed 16 KiB each. But
the swarm resumes from the latest write of any node. Each node therefore writes at random intervals
with a mean of 1 s per member, limited to between 5 and 30 s. Some node then writes about every
second or more often, and a node of a 300-board site makes 2,880 writes a day. The rollback witness
shares the file.

## Limit

A node that restarts alone can be up to 60 s behind until its first handshake. It cannot commit
without handshakes with a majority, but if all of those restarted too, the clock can still step
forward when a later node returns. Timers then fire early by at most that step.
