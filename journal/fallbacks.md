# Current values, fallbacks and stored commands

## Problem

Release 0.3.0 guessed that a value was dangerous if its run had also set a one-shot timer, and withheld
it while that timer might be late. A run that emits "off" and schedules the next cycle looks the same.
After a blackout its relay got nothing. The guess also needed polling, a second kind of update, and
pending values in each MQTT session. All of that is deleted: the handler now states an expiry and a fallback.

## When an expiry is stored

These were compared by reasoning. Only the last was built.

| Option | Assessment |
| --- | --- |
| An internal timer writes the fallback | A write for every expiry, and a timer can be late. Reads would need the rule below anyway. |
| Each read computes it from the clock | No write, but not monotonic. An outage of unknown length can later prove short, so "on" would follow its fallback. |
| The first read that sees the expiry commits it | One write, and only if the value is read after its expiry and before its replacement. |

A host that has just started knows no outage's length yet, and would end every dose. It refuses such a
read until its clock has settled, which MQTT connections wait for anyway.

The fallback's token is reserved when the event is emitted, so a node can send it without the cell. At
deletion the fallback is a new event instead, because connected subscribers have passed the reserved token.

A wrong guess: the first version let a deleted cell with a fallback become dormant. A read by name found
the fallback, but a pattern lists only hosted cells. Waking every dormant cell for each pattern would undo
dormancy, so such a cell stays hosted.

The simulator's random seeds read, switch and delete one such cell through all faults.

## Cancellation

"500 ml", a retained "stop" and "5 ml" leave no current value, and "stop" may be evicted or expired. So
the cell keeps the token of the last retained event of each name without a value, for 512 names.

## Eviction

| Option | Flaw |
| --- | --- |
| One buffer, oldest first (0.3.0) | 300 readings evict a sleeping valve's command. |
| One buffer, a name evicts its own first | In a buffer full of old readings, the valve's second command evicts its first. |
| One buffer, the largest name first | Readings cut 200 waiting commands to 128. |
| A share for the commands of each name (chosen) | Up to three times the storage, but only in cells with commands. |

A hash of the name follows the token in the key, so eviction scans keys and decodes nothing.

## Patterns across a restart

A pattern resumes from a swarm time, which went back by the age of the `observations` files when all nodes
restarted. A margin on the first checkpoint would have given an HTTP stream the commands from before its
start. Instead, swarm time now resumes above every earlier reading, by the calendar's lease. That was once
rejected because each restart of one node would make it jump. But the step is also limited by the measured
outage, which in that case only reaches the time that the other nodes have. A cell also never gives an event
an earlier time than the one before it.

## Values that 0.3.0 withheld

A migration at startup cannot work, because no outage's length is known then. So the old rule is applied
once, at the first read, or before the timer runs or changes. A timer that is only due ends nothing, or
an upgrade would delete every value that shares a run with a timer.
