# K42: after a blackout, a node admits only 48 MQTT connections and 2 more per second

## Status

Partly fixed. A node admits as many devices as it had. The limit stays for further ones, because the site does worse without it.

## Found by

The blackout runs on 100 boards, in which nodes with spare CPU refused 178,000 CONNECTs.

## Symptom

While over a quarter of the members are missing, most devices cannot connect, for up to a minute after a node's start.

## Cause

The limit is deliberate, and does not depend on the node's load.

## Fix

A node stores the recent peak of its MQTT connections, and its limit starts at that number.

| Limit, on 100 boards with 17,000 devices | Worst answer after a regained majority | Late from 43 s on |
| --- | --- | --- |
| 48, and 2 more per second | 4.06, 4.01, 3.82, 4.30 s | 0.78, 1.00, 0.96, 0.99% |
| 256 (not kept) | 4.64, 4.51, 4.09 s | 1.27, 1.11, 1.16% |
| 400 (not kept) | 4.49, 5.04 s | 1.26, 1.17% |
| **The stored peak, and 2 more per second**, beside another run | 4.38, 4.85 s | 1.07, 1.05% |
| The same, alone on a VM, at 3,333 messages/s | 4.32, 3.97, 4.20 s | 1.06, 0.97, 1.07% |

The runs of the last row were 0.75 to 0.86% late before any fault, on links that lose 1% of their packets. From 43 s on
they also had 74 to 93 errors, which account for about 0.2% and were not traced.

The removal of the limit was tried in `blackout` on 100 boards with 17,000 devices, which return over 25 s. Each row is one run of fe338ba on a 32-core VM.

| | Most connections of a board | Peak memory | Cells that regained their majority | Late from 43 s on |
| --- | --- | --- | --- | --- |
| With the limit | 757 | 35.4 MiB | All answered within 2.35 s | 0.92% |
| Without it | 2,689 | 61.9 MiB | 8 gave no answer in 60 s | 6.89% |

Without the limit, the first boards filled up with devices, which stayed there. With it, the devices connected 20 s after the first boards had started, when three quarters were back.
A real fix must move devices off a board that has too many. That was not built.

## Cost

Devices spread less evenly: both runs just missed the testbed's limit of 1% for late messages. A node writes a small file when its peak changes by 16.

## Test

`test_node_admits_as_many_devices_as_it_had_before_a_blackout` and `test_known_issue_idle_node_refuses_devices_after_a_blackout` (tests/regressions).
