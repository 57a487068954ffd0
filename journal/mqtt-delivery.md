# Values as state, commands as a queue

## Problem

A review of 0.3.0 reproduced seven faults between a cell and its MQTT relay. Current values and one-shot
commands shared the session's record. So a resumed QoS 2 session took a lost OFF for delivered, and 17,500
changed topics filled the record and disconnected a gateway for ever.

## Values

A value now goes out at QoS 1 at most, and again at each resumption. A connection keeps the last token and the
pending fallback of each topic in memory. The fallback is replaced when a newer event is *sent*, not when it is
queued: a command that waits for the record must not keep a pump on. If the client's window is full, the fallback uses QoS 0.

Two subscriptions per filter, one for values and one for commands, would have separated the two completely. We
rejected that by reasoning: "pulse" and "off" of one run would race, and the "off" would nearly always cancel the pulse.
So one feed serves both. While commands are stalled it skips them, and later reads them again.

## Cancellation

Looking for a later value in the same batch misses three cases: the value has expired, the command is already in the record, or
the value is still behind 64 other commands. One rule covers all. A command that has waited is sent or released only within 1 s after a
quorum read of its cell's last retained events. A command that does not wait costs no read.

## Commands from before a SUBSCRIBE

A fault test delivered a command twice: a relay with a clean session moved to a node that had been paused, and got it again.
A new pattern starts each cell at the first segment from a host whose listing is outstanding. That can be a delayed push for
another client's pattern, or the listing of a deposed host. A filter of one cell starts with a quorum read, and is not affected.

| Option | Verdict |
| --- | --- |
| Ignore a host's pushes until its listing | Not built. It misses the deposed host, which is typically the paused node itself. |
| Compare swarm times | Not built. It would lose the new commands of a host whose clock lags. |
| A quorum read of every cell before the SUBACK | Not built. It is exact, but the SUBACK would wait for thousands of reads. |
| Skip a command whose minimum age exceeds the pattern's maximum age | Chosen. Both are bounds on [timelines](swarm-clock.md), so clock skew cannot lose a later command. |

The subscription applies this check to every delivery, so it covers HTTP streams too. A node that does not know a command's timeline
reads the cell instead of starting at its push, and uses the age that the host reports. A command within the width of those bounds counts as concurrent with the SUBSCRIBE.

## Unreleased exchanges

| Option | Verdict |
| --- | --- |
| End the session before the client's window is full | Not built. It helps only clients that discard their exchanges when told of no session. |
| Send every expiring command once at QoS 1 | Not built. Each lost connection could lose a command, and cancelled commands would still pile up. |
| Limit open and abandoned exchanges to 16 together, or 8 for expiring commands; beyond that, send once at QoS 1 | Chosen. A paused Mosquitto bridge gets its next commands after 25 have expired. |

The cost is a window of 16 QoS 2 commands instead of 64. A test that emits one command in each of 9,000 cells and then
resumes a session took 61 s, in a debug build on a busy 8-core VM.

## A full record

A cross-cell feed still needs a cursor per cell for its commands. Waiting for room can deadlock, because cursors become
obsolete only when the remaining commands are delivered. So 8,192 cursors are replaced with their latest time. A
connection that resumes before the feed has passed that time reports the older QoS 2 commands, and does not send them.

Splitting a refused batch was rejected, because a command and its feed's position must commit together. Instead, sessions and filters
stop at half of a record's cell, and exchanges at three quarters. Beyond that the batch is repeated.

## Memory

Each connection had 16 KiB exempt from the budget, and its queue and socket buffer were not counted. Now all are counted,
4 KiB are exempt, and a sent payload is freed at once. 2,000 subscribers that stop reading take 14 MiB of anonymous memory, against 94.

## Wrong guesses

- We expected the module to shrink. The withheld values went, but fallbacks, the limit on exchanges, the stored gap notice and the
  bound on cursors took more lines than that.
- The new cursor extends the old one, and old entries were expected to fail to decode as new ones. A fixed-width field, read as a
  variable-width one, left enough bytes for the extension. A session stored by the real 0.3.0 binary then repeated two commands.
