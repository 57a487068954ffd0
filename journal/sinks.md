# Sinks

## Problem

Paging and history each needed a process beside the swarm. One such process is a single point of failure, and two paged twice.

## Sends

| Option | Verdict |
| --- | --- |
| A system cell per sink, to which cells send | Rejected. It is a hot cell, a dead endpoint fills one outbox for the whole site, and each send costs two more commits. |
| The host posts from the cell's own outbox | Built. Commit order, failover, expiry, callbacks and backups already exist there. |

**The window has one send.** With the 64 of cells, an endpoint would get requests out of order, and each of the 64 would have an unknown outcome after a failover.
The cost is one commit between two sends of a cell to a sink.

**Whether a send was transmitted is not stored.** That would be a commit before each first attempt. A host instead assumes it for the sends that it has inherited.

**The key is stored with the send.** A hash of the cell and the sequence would be equal on two sites that share a pager, and the second alarm would be dropped.
Adding the swarm's ID would change the key in a restore. So the hash includes the instant of the run, whose timeline is random.

**A dead endpoint.** Each waiting cell retries, which for 2,000 cells on a board would be 500 connections a second. A failed retry therefore keeps one of four
slots for up to 4 s. A circuit breaker for the whole sink was rejected: one body that always gets status 500 would delay every alarm.

## Streams

| Option | Verdict |
| --- | --- |
| A consumer cursor in each cell | Rejected. It doubles the writes of a reading, and each batch would have one board's events. |
| One node follows the pattern, and stores its checkpoint every 5 s | Built. The main job pays only for the pushes of a subscriber. It repeats events after a failover, and one board bounds the rate. |

The writes of the checkpoint have no condition, because any node's checkpoint is safe to resume from.

Dropping a batch after any status 400 was rejected: InfluxDB also gives it for a URL without a database, and every event would be lost. Only an answer that says
`partial write` ends a batch.

## Secrets

A webhook's secret is usually its path, so only the origin is shown. `apply` asks the node whether a sink differs, because a hash in the listing would allow
guessing a password offline. Backups are read through the API and are not encrypted, so they omit sinks.
