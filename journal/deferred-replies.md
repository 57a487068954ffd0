# Deferred replies

## Problem

A call could not return another cell's answer. Two reservations took five methods, and the operator had to poll for the result.
The call must take effect once and get one outcome, through retries and failovers, in bounded space.

## Storage

The run that defers settles the message ID without a reply, and adds an entry with that ID, the payload's hash and an expiry.
Deduplication answers such a retry with `already_applied`, and only then is the table read. So no other call looks at it, and
no loss of an entry can make a call run twice. The completing run removes the entry, and stores the reply like any other.

The expiry has no timer. It is committed by whatever finds it: a retry, a late `reply`, or the next deferral. A timer would have cost a second entry in each
deferral, and would have made the cell one with pending work.

## Who waits

| Option | Problem |
| --- | --- |
| The host holds the request, as it does behind a slow handler. | The call keeps its place in the windows of its ingress and its proxy. A few waiting calls make the cell look stalled, and can block the call that would answer them. Not built. |
| The host answers "pending", and the ingress polls. | The latency is the interval, and each poll needs a majority. |
| The same, and the host hints when to poll. | The reply is read from the deduplication table, which keeps 48 KiB for one sender. A run that answers 256 calls of one ingress would turn most into `already_applied`. |
| The host answers "pending", and pushes the committed outcome. The ingress also polls. | Chosen. The push is volatile and decides only the timing. |

"Pending" is a committed answer, so flow control sees an ordinary call. It is `unavailable` without a text, which is the right
thing for a client to see if it ever passes an ingress.

## Wrong guesses

- I took "this copy was proposed" from the reply to tell a first attempt from a retry. In the simulator's first seed, two attempts
  got a reply without `Cell-Duplicate`. A copy keeps that flag when its host is deposed, and a pushed outcome can arrive without a
  pending answer before it. The answer and the push now each say which attempt they are for.
- Marking the pending answer as a duplicate would have been simpler. But the output gate repeats a stored answer without a majority,
  so a deposed host could have said "pending" until the deadline.

## Checks

Seeds from 2^40 on defer half of their writes to a timer, and the history checker sees ordinary calls. It catches the mutations
`deferral_settles_no_id` and `deferred_reply_before_commit`.
The first 3,600 such seeds passed, with 198,000 acknowledged writes. [Causes](causes.md#measured) has the timings.
