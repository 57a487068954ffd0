# The baseline

The baseline is commit 97faf2f, the first that ran `dev` and `bench` end to end. The new version is the
speed work up to ae50002, before its last rebase. They ran alternately on a 32-core VM, with the three
scenarios at the same time on separate cores:

`scripts/compare-peers --systems cellswarm:OLD_BINARY,cellswarm --step-seconds 1.5 --scenarios NAME`

| Held messages/s, each run | Baseline | New | Change of the median |
| --- | --- | --- | --- |
| `loopback/uniform`, 4 cores | 56,200; 61,287; 58,688 | 58,688; 64,000; 58,688 | none |
| `boards-5/uniform`, 6 cores | 11,314; 11,815; 11,314 | 13,454; 13,454; 12,884 | +19% |
| `boards-5/hot`, 6 cores | 5,187; 5,187; 4,967 | 5,657; 5,657; 5,417 | +9% |

At the highest uniform rate on boards, answers per second rose from 10,400 to 11,900, CPU per message
fell from 272 to 145 µs, and wire bytes from 573 to 495. For the hot cell, answers per second stayed at
about 5,100, so its gain is only a longer admission queue. Memory is 1 to 2 MiB worse.

The larger change is under overload: see overload.md.
