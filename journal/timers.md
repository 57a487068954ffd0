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
- A site that ran 400 days ahead would have no light for 400 days after the correction. So a firing
  more than 7 days in the future is forgotten.
