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

## Version 0.2.0

Commit 79e924f alternated three times with the baseline on a 32-core VM. Four scenarios ran at once, each on its own 8 cores, and those with
board links kept their data on tmpfs. HTTP ran alone, with `scripts/time-paths BINARY http`. The VM's host was busy during the new version's third run.

| Each run | Baseline | New | Change of the median |
| --- | --- | --- | --- |
| `loopback/uniform`, held messages/s | 51,536; 56,200; 51,536 | 58,688; 64,000; 51,536 | +14%, ranges overlap |
| `loopback/hot` | 69,792; 66,834; 61,287 | 82,998; 76,109; 61,287 | +14%, ranges overlap |
| `boards-5/uniform` | 12,338 (all three) | 22,627 (all three) | +83% |
| `boards-5/zipf` | 11,314; 11,314; 10,834 | 28,100; 25,768; 26,909 | +138% |
| `boards-5/reads` | 36,441; 38,055; 33,417 | 72,882; 76,109; 76,109 | +109% |
| `boards-5/hot` | 5,187 (all three) | 19,027; 15,322; 15,322 | +195% |
| HTTP `add`, 1 connection, calls/s | 1,222; 1,183; 1,174 | 1,205; 1,269; 1,171 | none |
| 256 connections | 36,566; 33,585; 37,009 | 34,142; 38,739; 36,503 | none |
| 256 connections, with `Cell-Sender` | 31,202; 28,063; 27,381 | 37,975; 32,428; 34,403 | +23% |
| 256 connections, one cell | 29,236; 25,262; 21,148 | 42,386; 41,245; 40,729 | +63% |
| 64 connections to each node | 78,666; 68,095; 51,447 | 67,489; 63,193; 66,335 | none |
| HTTP `get`, 256 connections | 46,481; 41,008; 40,920 | 46,799; 41,723; 39,252 | none |

Steps of 1.5 s overstate the held rate: on `boards-5/uniform`, answers per second rose from 11,800 to 20,000, which is 70%.
