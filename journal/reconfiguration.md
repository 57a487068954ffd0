# Moving cells without learners

## Problem

The first design copied the value to incoming members as learners, sealed the epoch, and then
installed the next epoch on all five. That needs a third kind of stored record, and writes the whole
value again on the members that stay: at 16 KB, 80 KB of flash to replace one replica.

## Choice

Each step keeps a majority of the members, and seals only if that majority is current and the
incoming members have just reported a working disk. Those that stay hold the sealed value already,
so they enter the next epoch with a log record of about 10 bytes, and are a quorum. New members are
installed afterwards as background traffic, by the ordinary catch-up. Outgoing members keep their
records until a majority of the next epoch has confirmed.

The cost: until the install ends, the cell has fewer than five records. Repair replaces dead members,
so it had fewer before too. If a member fails in that window, the install becomes urgent traffic.
Replacing all five takes three epochs instead of one.

In the scripted cluster (1 ms per hop and per sync), the slowest of 2,000 sequential writes during a
move to five other nodes took 11 ms. Learners were not built.

## Forwarding hints were dropped

Hints on every target member would let an ingress find a cell whose config is far from its target.
The directory and the tombstones already lead there while any old member lives, and a rate-limited
query of all members covers the rest.

## Creation

Round 1 of every epoch belongs to its first member. No lower ballot exists, so that member needs only
its own synced promise, and its first write doubles as the write-back. Creating a cell through another
node takes 11 hops and syncs. A pre-vote, a prepare and a separate write-back would add 8.
