# Failover without waiting for gossip

## Problem

Gossip needs about 2 s to report a failure, and the goal is a median of 0.4 s. Heartbeats per cell
are out of the question, and even per peer they would cost 600 packets a second on each of 300 nodes.

## Choice

Nothing is probed until a request is late. The ingress then pings the host every 30 ms, and after
60 ms of silence hands the request to the next replica. That replica's pre-vote makes every acceptor
ask the host, in parallel, whether it still claims the cell; each gives up after 200 ms. Had the
ingress, the candidate and the acceptors each waited 200 ms in turn, the floor would be 0.6 s.

Only answers count as life. A host that can send but not receive therefore loses its cells. A false
suspicion costs one declined pre-vote and a relay, never a ballot.

In the scripted cluster a request through a cold ingress is answered 311 ms after the host dies, and
after 401 ms if the second replica died too. [The site runs](../docs/performance.md) have real figures.

Maintenance gives every idle cell a host again once gossip reports the failure. It costs two small log
records per replica. In return one rule covers timers, undelivered sends, catch-up and repair, and the
first later message finds a host.

## Telling "no effect" from "unknown"

The ingress retransmits, so a host's `overloaded` or `sequence_expired` says nothing about an earlier
copy. Each copy therefore remembers whether a host proposed it, and the ingress counts the copies that
it cannot account for. It passes either error on only at zero. At first `sequence_expired` carried
that count as a flag instead. The independent check showed that a script which ignores the flag
renumbers a message that has been applied, so the ambiguous case is now `unavailable`.

## A candidate with a slow fetch

A candidate with a stale value claims the cell while it fetches, for up to 10 s. After 1 s it invites
the holder to take over. That campaign needs the inviter's grant, but only a host gave one: a candidate
declined the pre-vote that it had asked for. A random seed with a fetch of over 3.5 s missed the 5 s limit.

The candidate now grants the invited holder's pre-vote, and keeps fetching until it sees the higher
ballot, so a holder that fails to campaign costs nothing. The same request is answered after 3.4 s.
