# One token per device

## Problem

A site has up to 20,000 devices, and each should have a token for its own cell. A token with a cell and a method takes about 210 bytes in the catalog, so they need 4.2 MB.
The catalog was one cell of at most 448 KiB. Each change read all of it, each node rewrote all of it to flash, and a node that missed one change fetched all of it.

## Options

The figures are computed for 20,000 tokens. Only the chosen option was built.

| Option | Memory per node | One change costs each node | Why not |
| --- | --- | --- | --- |
| A larger catalog | 4.2 MB | A 4.2 MB write; 3.4 s of its link if it missed one | Cost, and it exceeds a cell's limit |
| Signed tokens with the grant inside | None | Nothing | Too long for the password field of small devices; revocation and `token list` need a table anyway; a key rotation ends all tokens |
| Look a token up on first use, and cache it | Only those in use | Nothing | After a failure, devices arrive at a node that has never seen them. Their commands would then depend on the majority of an unrelated cell. |
| **64 shards, all cached on every node** | 4.2 MB | A 66 KB write, and the same fetch if it missed one | Chosen |

## Measured

Five loopback nodes, dev profile, on a shared 8-core VM, one run. `xargs cellswarm token create` made 20,000 tokens in 3.6 s, and one more took 35 ms.
They take 4.2 MB on each disk. Anonymous memory rose from 3.9 to 4.8 MiB per node to 9.9 to 14.9 MiB: on five nodes, each also hosts a fifth of the shards' cells.

## How the shards stay current

Gossip carries one revision. The main shard lists the revision of each token shard, so that one number still tells a node that it is behind, and which shards to fetch.
A change commits in its shard first and in the main shard second. If the node crashes between the two, the client gets no confirmation, and its retry lists the revision.

Admin tokens stay in the main shard, so `init` and `recover` need no further cell. Tokens from 0.2.0 stay there too, and need no migration.

An announcement carries up to 8 changed entries. A larger batch would send its whole size to 300 members over one link, so members fetch those shards from each other, in random order.

## What a narrow token could learn

`/v1/errors` filtered a page after building it, so `next`, `cell_count` and `is_complete` described other
cells. Reading every route found one more case: the cursor of `/v1/cells` could be the unkeyed hash of a
hidden name. Both now filter before they count. The test compares whole responses before and after 52
hidden cells are created.

1b72a66 also removed the destination from the record of a failed send. Its test then found the same text
in the cell's own `send_failed` event, and `onError` can copy it anywhere, so the removal protected nothing
and was reverted. The totals of `/v1/status` stay too: `/metrics` gives them without a token.
