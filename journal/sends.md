# Sends and senders in bounded space

## Problem

In 0.2.0 a source cell was a plain sender of its destination, and so was each ingress node. A cell
kept 16,384 of those for good. When 17,000 cells each sent once to one cell, 616 sends were lost and
calls without an ID were refused from then on. A client of the binary protocol could also use a
cell's sender ID. And one limit covered the whole outbox, so an unavailable history cell held back
the timer that stops a pump.

## Evicting a source

A client may be told "unknown". A send may not, so the destination can evict a source only after
that source has committed the removal of the send. The options were compared by counting steps; only
the last was built.

| Option | Cost for every send | Fault |
| --- | --- | --- |
| A higher limit | None | 100,000 sources need about 4 MB in a value that moves in one message |
| The source reports each removal | One more request and one more write at the destination | A crash before the report leaves the entry for good, unless the report is durable too, which is a further write |
| **The destination asks, and only when its inbox is half full** | The source's name in each request | None found |

With the last, a cell with up to about 3,000 sources never asks. Beyond that, each further source
costs three quorum reads: the refusal that gives it a `since`, its check that it is still the host,
and the destination's question.

The horizon is the version of the evicted entry's last send. Using the version of the eviction would
be simpler to argue, but under constant eviction every `since` would be stale on arrival. A second
wrong idea was to take `since` from any receipt: the receipt of a duplicate has the current version,
in which a later send may already have run.

## Evicting a node or a connection

These do not know a version of the cell, and fetching one would cost a round trip per new
connection. They state the swarm time of the first attempt instead, and the horizon is the latest
such time among evicted entries. Safety needs only that a retry never states a later time.

## Expiry at the source

A new host cannot know what earlier hosts transmitted, so at first it seemed that no send could
expire without its destination. But every host transmits only the first 64 sends of the committed
outbox to one destination, and positions only fall. An expired send behind those is dropped locally,
so expiring readings for an unavailable cell do not fill the quota.

## Quotas

[The outbox limits](outbox-limits.md) have replaced these.

A call may fill a destination's quota, a run for another cell's send twice that, and a timer three
times. A run for a send waits rather than losing its own send, because that backpressure keeps a
chain of cells lossless. The cost is that such a run can wait for an unavailable third cell.

## Replies

A busy cell has a budget of 512 KiB for the replies of the last 10 s: 2,000 replies a second of 14
bytes each. A time in each reply would add about 5 bytes to each delta. An entry instead counts its
messages in the current and the previous 10 s period, next to the time that eviction needs anyway.
