# Failed timers and calendar timers

Release 0.2.0 removed a one-shot timer when it fired, even if its handler failed. A deployment whose
`migrate` threw during a dose therefore left the pump on, and a rollback did not help. The options
below were compared by reasoning and by scripted tests, not by measurement.

## Which failed timer may still run

A retry can reorder: `start` fails, `stop` succeeds, `start` is retried.

| Option | Verdict |
| --- | --- |
| Retry every timer without limit | Switches the pump on after its `stop` |
| Hold later timers until the failed one succeeds | A broken `start` blocks `stop` |
| Park a failed timer once a later one succeeds | Chosen |

"Later" must compare a delay with a calendar time, and two delays that began on different timelines.
No clock orders those for good. But a host always runs the timer that is most overdue, so the version
of a firing's first attempt records the order, and parking compares only that.

Periodic timers and callbacks park nothing, or one heartbeat would end every retry. A failed periodic
or cron firing is retried like any other, until its next firing replaces it.

## Retrying after a deployment

A deployment could notify every cell, or every host could retry each second. The first costs a message
per cell, and the second a replicated write per second and failing cell. Instead the failure stores
its deployment number, and the poll that each hosted cell already gets compares it with the engine's.

## Cron

`croner` parses expressions and finds matches. Its own handling of zones is not used, because one rule
had to cover zone changes and an operator's corrections too. A schedule advances in local time without
a zone, and stores the last local time that it fired for. Every change of the clock is then a jump:
forward, the skipped times fire once; backward, nothing fires until that stored time has passed.

A stored UTC time was the first design. After a move from UTC to New York it fires `0 6 * * *` twice in
one day. The local rule needed two exceptions of its own:

- After the same move, `*/15 * * * *` would pause for five hours. So an expression that matches every
  hour forgets its last firing when the zone changes.
- A site that ran 400 days ahead would have no light for 400 days after the correction. The first limit
  was 7 days, which was a wrong guess: a date that was 6 days wrong for 3 s stopped the lights for 153
  hours. A step back of over 3 hours now makes every timer forget its firings.

A timer cannot measure that step. If it fired at 06:00, and the time is set from 12:00 to 05:00, it sees
only one hour. So such a step starts a new *era*, the most significant part of the calendar's epoch, and a
cell stores the era of its timers. That needs no new field in a timer or in a node's stored clock.

The local rule also paused `*/5 * * * *` for 65 minutes in autumn. An expression that matches every hour
now advances in UTC, and searches again from each change of the offset.

`croner` accepts `*/90` as a minute, and matches minute 0. Setting such a timer is refused. One that is
already stored keeps running as before, because refusing it would stop it silently.
