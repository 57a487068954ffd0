# The client protocol, direct routing and hedging

## Problem

Client traffic crosses the same 10 Mbit/s links as replication, where the budget is 647 wire bytes
per message for the whole cluster. The HTTP headers of one call nearly use that up. A paused or
powered-off node closes no connection, so a client that only retries on errors waits for its whole
timeout, while the swarm fails over in about 0.4 s. We also expected TCP's 200 ms retransmission
timeout to break a p99 of 250 ms at 1% loss.

## Method

`scripts/compare-client-options BINARY [RATE [SECONDS]]` runs five nodes in one network namespace
with MTU 1500 and no bandwidth cap, and switches off one client option at a time, alternately, three
times each. The load is Zipf writes to 200 cells of 1 KB, with every count verified.

These runs used the dev profile on an 8-core VM shared with other builds (load average 35 to 50).
The byte counts and outages are meaningful. Latency and CPU differences under about 2× are not.

**The baseline** for later timings is commit 97faf2f, with `cellswarm dev --nodes 5` and
`cellswarm bench --cells 200 --rate 1000 --warm-up 1 --duration 5 --traffic zipf --json`.

## HTTP against binary frames

At 1,000 messages/s. Bytes are the client's IP packets in both directions, acknowledgements included.

| | Bytes per call | Client CPU, µs | Nodes' CPU, µs | p99, ms |
| --- | --- | --- | --- | --- |
| Binary, to the host | 111, 118, 115 | 69, 74, 67 | 609, 641, 555 | 58, 50, 47 |
| HTTP, to the host | 570, 575, 593 | 108, 104, 109 | 619, 580, 601 | 114, 165, 181 |
| Binary, to a random node | 124, 121, 135 | 67, 67, 71 | 595, 572, 658 | 81, 103, 59 |

The binary protocol is the default: it needs a fifth of the bytes, and one connection per node
instead of one per concurrent call. Most of what remains is TCP/IP headers, which batching shares:
a call takes 160 bytes at 165 messages/s. We expected a saving in the nodes' CPU too, and saw none
at this rate. Direct routing also removes the forwarded request and reply between nodes, which this
counter does not include.

A typical request has 12 bytes besides its payload, against 40 with every field present. Each frame
omits the fields and the cell-name prefix that it shares with the previous frame. We considered a
table of cell handles per connection and did not build it: it would save about 3 more bytes for
names with a common prefix, and its memory would grow with cells times connections.

The client learns hosts from responses instead of computing placement. The first request to a cell
is forwarded, but the route stays right after a failover, and the client needs no membership code.

## Sharing TCP packets

A reply has about 17 bytes and its packet's headers 90, so shorter frames would gain at most 2 bytes. Instead, both ends pause after
a write, for a fraction of the last call's latency. A congested link thus gets fuller packets, and a fast one no delay. Commit d21314b
has the fraction as `X_PAUSE`. Three alternating runs of `boards-5/uniform` at 20,000/s, on a 32-core VM with data on tmpfs:

| Pause | Answers per second | Sent bytes per message | p99, ms |
| --- | --- | --- | --- |
| None | 19,014; 19,033; 19,179 | 304, 303, 296 | 119, 101, 119 |
| 1/16 | 19,669; 19,660; 19,615 | 296, 300, 291 | 65, 56, 56 |
| 1/8 (chosen) | 19,863; 19,853; 19,615 | 295, 295, 288 | 36, 54, 53 |
| 1/4 | 19,964; 19,753; 19,713 | 286, 287, 287 | 31, 43, 36 |

With 90% reads at 70,000/s, the differences were within the noise. A quarter is slightly better here, but it would also delay concurrent
callers by that much when the latency comes from a slow disk.

## Hedging

| | With hedging | Without |
| --- | --- | --- |
| One node paused for 3 s, 1,000/s: longest outage of a cell, ms | 488, 447, 353 | 3,467, 3,345, 3,092 |
| The same: late messages of about 5,000 | 101, 72, 37 | 1,336, 1,338, 1,186 |
| 1% loss, 1,000/s: p99, ms | 83, 59, 39 | 75, 111, 29 |
| The same: p99.9, ms | 113, 87, 52 | 92, 215, 37 |
| 1% loss, 165/s (a site's rate per node), 8 s: p99, ms | 25, 25, 28 | 25, 117, 35 |
| The same: p99.9, ms | 32, 34, 55 | 78, 213, 104 |

Hedging is the default because of the paused node: without it, the outage lasts as long as the pause.

Our guess about loss was too pessimistic: no run had a late message, with or without hedging. At
1,000/s we measured no gain, probably because later segments trigger a fast retransmission. At the
site's rate, hedging shortens the tail. Slow disks and capped links add to these latencies, and we
have not measured hedging with them.

The cost is 1.5 to 2.5% more attempts on a fault-free cluster on this machine. A hedge is sent early
only if its node has answered *nothing* for the delay. On one TCP connection, other answers show
that the path works, and the ingress performs failover itself, so a second attempt would only add
load. A budget of a tenth of the requests bounds the rest.

## The Python and TypeScript clients

Both are limited by their HTTP library. CPU per call of the Python libraries, on a loaded machine, was 1.2 ms for httpx, 0.84 ms for
urllib3 and 0.39 ms for `http.client`. The client moved from the first to the last, at the price of its own connection pool. Sixteen threads went
from 628 and 706 calls/s to 1,790 to 1,990, and one caller from 1.4 to 0.8 ms, against nodes on tmpfs.

The TypeScript client keeps `fetch`. Its earlier figures of 7 ms and 310 calls/s came from an overloaded machine: on a quiet one it takes 1.2 ms and reaches 1,440.

## A bug found by the process tests

The server started a write only after a result from the node. A request that it refused at once,
such as one with an invalid cell name, stayed unanswered until another request finished.
`refuses_system_cells_and_closes_on_a_malformed_frame` hung on it.
