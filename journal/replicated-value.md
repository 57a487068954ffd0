# What is replicated, and how little of it

## Problem

Five boards share 6.25 MB/s of send capacity, and every change goes to four followers. The sizing
assumed 647 bytes per message. A cell has state, a deduplication table, timers, an outbox and
events; a delta format for each would be five formats to get right. At 2 million cells a node also
holds 160 MB of replicas in 64 MiB.

Figures are from the protocol's scripted cluster (`crates/protocol/tests/scripted`): encoded message
bytes without packet headers, 1 ms per hop and per sync. The rejected options were reasoned, not built.

## One table type

Every part of a value is a section of ordered byte strings. Acceptors, storage and transfers know
only "put, delete or patch this key". The host records the first old value of each changed key, so a
batch merges by itself. The patch coder is general (copies and literals), because a deduplication
entry changes at its front and its end, which defeats a common prefix and suffix alone.

A one-byte append costs 276 bytes for four `Accept`s and four acknowledgements with a 1 KiB value,
and 280 with 64 KiB, deduplication entry included. Whole values would cost 4 KiB and 256 KiB.
Cells travel as a 64-bit hash of the name. Negotiated handles would save about 6 bytes more per
message, but need state per peer; the directory refuses the improbable second name with one hash.

## Followers do not apply deltas

The first design verified a checksum of the resulting value on each follower. That needs the value
in memory: five times the resident data, or a read from the SD card per update. So a follower checks
the base `(ballot, version)`, appends the delta, and leaves the folding to storage.

Releases 0.1 and 0.2 dropped the checksum along with the check, which was a mistake. A patch names
its key by a prefix, so on a diverged base it changed another key silently. A delta that did not
apply counted as disk corruption, and would have retired all five nodes that held it.

Each delta now ends with a checksum of the host's value, 5 bytes with its header. It is the sum of
one hash per entry, so the host updates it from the changed entries alone. Whoever applies deltas
hashes the result once. Keeping the sum inside `Table` was rejected without a trial: the engine
rebuilds a table for each script run, and would hash the whole state each time.

| What a replica does on a mismatch | Verdict |
| --- | --- |
| Retire the node | Costs every other cell a vote, on each holder at once |
| Drop the record and be installed again | Unsafe. With two lagging replicas it forms a majority that lacks a committed write; the planted fault `repair_from_older_value` shows this. |
| Keep promising, with its true value ID | Safe, but each candidate picks it as the holder to fetch from |
| Keep the header, stop voting, copy the same or a later value | Chosen. Nothing new is stored: after a restart the next load finds the damage again. |

The first version refused a later value whose ballot was below its promise, as an acceptor does. Two damaged replicas of three could elect one of themselves before
the intact one started, and the cell then stayed unavailable. Faster elections after a start exposed that in 7 of 16 test runs. A repair now stores such a value, keeps
the promise and sends no vote. That is safe: the value was proposed, and a replica's value ID still never decreases.

A checkpoint leaves such a cell's records unfolded, and reports the cell.

## Catch-up without history

A log of deltas per cell cannot serve a node that was down for ten minutes, nor one whose value
comes from another ballot. The receiver instead sends 4 bytes per content-defined chunk, and gets
the chunks that differ. The same exchange serves installs and a candidate's fetch.

| Value | Bytes to catch up after one missed append, all messages included |
| --- | --- |
| 1 KiB | 1,321 (no gain) |
| 16 KiB | 2,108 |
| 64 KiB | 2,902 |

## One sender with many messages in flight

A sender's entry holds a reply for each message that it may still retry. Each message decoded that entry
twice and encoded it once, so its cost grew with the sender's backlog, and a backlog grew further. The hot
benchmark hid this, because it has 200 senders. The host now keeps the decoded entries for one run of up to 64
requests. `cellswarm bench --cells 1 --duration 2` on five local nodes, one run each:

| Offered per second | 10,000 | 20,000 | 30,000 | 40,000 | 60,000 |
| --- | --- | --- | --- | --- | --- |
| Answered before (9281188) | all | 16,660 | 8,138 | 4,300 | not run |
| After (a0c6855) | all | all | all | all | 32,088 |

Scanning the encoded entry without decoding it was estimated to halve the cost only. Keeping entries decoded
until the proposal would amortize more, but leaves the value incomplete between polls. Neither was built.

## Smaller decisions

- A client may declare a retry window, which lets the cell drop its older replies at once. An entry
  then stays near 30 bytes.
- A read asks the two followers that answered last, and all four only after 40 ms: 52 bytes in four
  messages instead of eight.
- The generation is the high bits of the version and the epoch. `since` values, send sequences and
  fencing tokens then include it with no further field.
