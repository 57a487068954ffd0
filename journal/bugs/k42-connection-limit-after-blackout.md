# K42: after a blackout, a node admits only 48 MQTT connections and 2 more per second

## Status

Open. The limit stays, because the site does worse without it.

## Found by

The blackout runs on 100 boards, in which nodes with spare CPU refused 178,000 CONNECTs.

## Symptom

While over a quarter of the members are missing, most devices cannot connect, for up to a minute after a node's start.

## Cause

The limit is deliberate, and does not depend on the node's load.

## Fix

None. Its removal was tried in `blackout` on 100 boards with 17,000 devices, which return over 25 s. Each row is one run of fe338ba on a 32-core VM.

| | Most connections of a board | Peak memory | Cells that regained their majority | Late from 43 s on |
| --- | --- | --- | --- | --- |
| With the limit | 757 | 35.4 MiB | All answered within 2.35 s | 0.92% |
| Without it | 2,689 | 61.9 MiB | 8 gave no answer in 60 s | 6.89% |

Without the limit, the first boards filled up with devices, which stayed there. With it, the devices connected 20 s after the first boards had started, when three quarters were back.
A real fix must move devices off a board that has too many. That was not built.

## Cost

None.

## Test

`test_known_issue_idle_node_refuses_devices_after_a_blackout` (tests/regressions).
