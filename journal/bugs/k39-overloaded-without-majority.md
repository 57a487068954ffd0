# K39: `overloaded` for a cell without a majority

## Status

Fixed, once the node has detected the failures. That takes 0.2 to 1.2 s of unanswered pings.

## Found by

A comparison of the documents: the guarantees said `unavailable`, and the page on flow control said `overloaded`.

## Symptom

With about 2,000 requests waiting in a node, or 128 to 384 HTTP calls to one cell, further calls to a cell without a majority got 429.
A client then reduces its load, or reports that the site is busy, although boards are down.

## Cause

Five limits refused calls without regard to the cause of the wait: the request memory, the backlog of stalled cells, the shedding rules,
the screening of binary connections, and the HTTP call slots.

## Fix

The ingress replaces each `overloaded` for a client with `unavailable` if half of the cell's replicas are unreachable or answer no ping.
A screening passes such calls on, and the HTTP slots ask the ingress. The error has a `retry_after_ms` of 800, and the Rust client repeats it
for that cell without sending, as it does with `overloaded`.

Using `unavailable` for every stalled cell was rejected by reasoning: overload stalls cells too, and clients repeat each unknown outcome.

## Cost

`overloaded` had told the client that the attempt had no effect, and `unavailable` does not. A flood of such cells over the binary protocol is now parsed before it is refused.
Limits that do not depend on the cell, such as those on connections and on a token's memory, still answer `overloaded`.

## Test

`flood_of_cells_without_a_majority_is_refused_as_unavailable` (scripted). Without the fix, 5,545 of its 6,000 calls got another result.
Two `fault_29` tests had required an `overloaded` as proof that the flood reached a limit. They now require a refusal before the timeout, and `unavailable` for the last 20 refusals.
The simulator's `fault_28` repeats a refused probe once a second, and now also takes an `unavailable` before the deadline for a refusal.
