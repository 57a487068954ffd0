# The rollback witness

## Problem

An SD card can return an older state with valid checksums. A replica that forgot an accepted write
can form a majority with two that never had it. Only another node can know.

## Where the evidence travels

Compared by reasoning:

| Option | Cost | Who becomes a witness |
| --- | --- | --- |
| Boot ID and position in each vote | About 11 bytes per vote | Hosts only, which are the nodes that are down in the dangerous case |
| Boot ID in the handshake, position in each packet (chosen) | A few bytes per packet | Every peer that receives any packet, gossip included |

The handshake payload states the sender's latest observation of the receiver. The receiver checks
it against its own boot history before the session carries a message. The check is at the receiver
because only that node has the history, and only it can retire. It then reopens its store under a
new replica ID within the same process.

## No false positive

A false positive on three replicas would cost a cell its majority, so each source was excluded:

- The position in a packet is synced, and a boot ID is durable before the first handshake.
- The transport closes the sessions of a peer's earlier boots, so a position is never paired with
  the wrong boot. It verifies only payloads that are proven fresh.
- An outdated observation is a lower bound, so lazy persistence only loses evidence.

A handshake does not replace an observation; the first data packet does. Otherwise a lost handshake
response could erase the evidence before the peer had seen it.

`retires_a_rolled_back_replica_before_it_votes` commits a write on two of three real nodes, stops
one and rolls the other back. The third answers `unavailable`, never the old value.

## Later changes

A restarted node now [waits for its witnesses](bugs/t1-rollback-votes-before-witnesses.md), and
observations [reach the disk within about a second](bugs/k1-witnesses-lose-evidence.md).
