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
Ed25519 would derive from a seed with ring alone, but browsers and mbedTLS do not accept it in certificates. The `p256` crate derives the keys and signs certificates.
rustls marks its ring provider deprecated because it has no post-quantum key exchange. We keep it: the transport already links ring, and it cross-compiles easily.

TLS and plain HTTP share a port and differ in the first byte. Members then gossip one address, `dev` needs no certificates, and a plain request gets an error that says what to do.

## Stable server keys

Version 0.2.0 generated a server key at each start, and the library's default curve was P-384. Tasmota pins a hash of the public key, so a power cut locked it out.

| Option | Result |
| --- | --- |
| A random key in the catalog | Not available before `init`, or to a node with an empty disk |
| One certificate that lists every node and floating address | Changes with each lease, and is several kilobytes at 300 nodes |
| **A derived key, and a certificate per local address with a deterministic signature (RFC 6979)** | Chosen. The key is the same everywhere, and the bytes are the same for one floating address. |

The serial number is a hash of the key and the names. The library's default hashes only the key, which would give different certificates one serial number.

The first assumption was that P-256 would satisfy older Tasmota. Its documentation (`docs/TLS.md` in tasmota/docs) says otherwise: one cipher suite, ECDHE-RSA with AES-128-GCM,
an RSA key of at most 2,048 bits, and no message above 1,024 bytes unless the server negotiates a fragment length. So the node also derives an RSA key, at the first such handshake,
and limits the record size for clients without TLS 1.3. Each prime is the lowest one from a derived number. A library's generator with a seeded RNG would be shorter, but could change with its version.
A test pins both certificates. The RSA certificate has an ECDSA signature, so Tasmota must use fingerprint mode; whether real firmware accepts it is untested.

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
