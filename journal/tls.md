# TLS without an outside authority

## Problem

Tokens must not cross the network in clear text. A site has no public DNS or CA, boards have no battery clock and change address,
and `init` needs a protected connection before the swarm has any shared state. The alternatives were rejected by reasoning, not built.

| Option | Why not |
| --- | --- |
| A self-signed certificate on each node | A client pins 300 of them, and each replaced board changes every client. |
| An offline CA that signs each node | Limits a stolen board best, but needs a step for each board and address, so one SD image cannot serve all. A stolen board has the swarm key anyway. |
| A random CA key in the catalog | No TLS before `init`, and a stolen board keeps a valid CA after a key rotation. |
| A CA derived from the swarm key | A rotation breaks every client at once. |
| **The same, and each former CA signs its successor** | Chosen. Old clients keep working, and a client that pins the new CA no longer trusts the stolen key. |

The chain is linear, and rustls accepts six intermediates, so a pinned certificate lasts for six rotations.
Ed25519 would derive from a seed with ring alone, but browsers and mbedTLS do not accept it in certificates. The `p256` crate is there only to derive the key.
rustls marks its ring provider deprecated because it has no post-quantum key exchange. We keep it: the transport already links ring, and it cross-compiles easily.

TLS and plain HTTP share a port and differ in the first byte. Members then gossip one address, `dev` needs no certificates, and a plain request gets an error that says what to do.

## Cost

500 connections to one node, with one request each. Dev-profile build on an 8-core VM shared with other builds; two runs.

| | Resident memory for each connection | Node CPU to accept and answer |
| --- | --- | --- |
| Plain | 10.7 to 10.9 KiB | 0.13 to 0.17 ms |
| TLS | 18.4 to 18.8 KiB | 2.6 to 2.7 ms |

So the default limit of 512 connections takes about 9.4 MiB when they are idle. Handshakes run on the event-loop thread, [within a quarter of its time](code-review.md#tls-handshakes); their effect on a board's latency is not measured.

## Key rotation

Retiring the old key on a timer would exclude a board that was unplugged for longer, and never retiring it would not exclude a thief.
So the old key is retired only when every member has confirmed the new one on disk, or when the operator forces it.
