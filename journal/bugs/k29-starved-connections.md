# K29: some devices of a saturated cell got no PUBACK

## Status

Fixed. Waits of over 10 s still occur while a cell is flooded.

## Found by

The [independent check](../independent-check.md), which saw a wait of 64 s.

## Symptom

With 100 or 400 connections that each kept 64 publishes open to a script cell, five of six setups had devices
without any PUBACK in 30 s. That included devices with one publish at a time, while the cell answered 220 to 800 a
second.

## Cause

A connection that got an answer refilled the shared queues and memory at once. A refused one retried after a delay,
found them full, and was refused again.

## Fix

- The first pending publish of each connection goes first at the ingress, and passes the backlog of others at a proxy.
- A publish without a predecessor has a quarter of the cell's memory at the ingress. A host refuses it only beyond 2 s of queue.
- A connection's calls in flight to a stalled cell follow a congestion window.

Each run has the same six setups, with 5 or 12 nodes on a 32-core VM.

| Variant | Longest wait for a PUBACK, by setup |
| --- | --- |
| 759aa77 | 24.8 s to the whole 30 s |
| Turns and memory only (dev profile) | 8.3 to 30 s |
| Also the host's exemption (dev profile) | 7.1 to 24.9 s |
| Also the window (dev profile) | 3.8 to 19.1 s |
| The same, three runs of a release build | 2.1 to 16.5; 3.7 to 14.6; 2.6 to 13.9 s |

## Cost

After a refusal, a connection restarts with one publish in flight to a stalled cell. Side by side,
`device-overload-strip-loss` had 27,900 to 48,100 messages/s before, and 28,600 to 46,500 after.

## Test

`connections_to_a_saturated_cell_take_turns` and `publish_of_a_quiet_connection_passes_the_backlog_of_a_hot_cell`
(scripted), and `call_window_follows_the_latency_of_each_round_trip` (crates/mqtt).
