# K29: some devices of a saturated cell got no PUBACK

## Status

Partly fixed. Devices still lose their turns if one publish of each takes the cell over 2 s.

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

We then traced each attempt of the publish with the longest wait. It had never left its ingress: it waited for 5 s, was
refused, and did so up to twice more. Its flow was limited to a few credits, and other publishes held those in the backlog
of a proxy. Now up to 32 first publishes of a flow need no credit.

The table has the longest wait for a PUBACK in two pairs of runs of 30 s, side by side, with release builds.

| Nodes; flooding connections; answers per second | Before | After |
| --- | --- | --- |
| 5; 100; 200 | 7.4; 10.0 s | 2.8; 2.4 s |
| 12; 100; 200 | 9.1; 5.1 s | 2.8; 3.1 s |
| 5; 400; 550 | 13.1; 10.8 s | 4.4; 4.6 s |
| 5; 400; 200 | 18.1; 10.2 s | 5.2; 5.4 s |
| 12; 400; 200 | 16.4; 10.5 s | 9.0; 7.2 s |
| 12; 400; 110 | 22.1; 17.9 s | 22.8; 18.7 s |

In the last row, a round of all devices exceeds the 2 s of a host's queue. A refused device waits for its retry, while
an answered one sends again at once. Two adaptive limits in place of the fixed 32 had waits of up to 16.4 and 12.0 s at
200 answers per second or more, and were not kept.

## Cost

After a refusal, a connection restarts with one publish in flight to a stalled cell. Side by side,
`device-overload-strip-loss` had 27,900 to 48,100 messages/s before, and 28,600 to 46,500 after.

The publishes without credits had no measured cost. On 80 boards, a cell that 3,000 devices offered 16,000 messages/s
answered 6,003 before and 6,058 after.

## Test

`connections_to_a_saturated_cell_take_turns` and `publish_of_a_quiet_connection_passes_the_backlog_of_a_hot_cell`
(scripted), and `call_window_follows_the_latency_of_each_round_trip` (crates/mqtt).
`first_publishes_need_no_credit_at_an_ingress_with_a_backlog` covers the credits, and
`known_issue_devices_lose_their_turns_if_a_round_exceeds_the_host_queue` shows the rest (scripted).
