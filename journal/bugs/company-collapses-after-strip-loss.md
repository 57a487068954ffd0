# Company density collapses after a strip loss

The kills are fixed, and [company.md](../company.md) has their causes. [A second collapse](../company.md#the-second-collapse), without kills, is open and has no test.
The tests of the first are `every_step_precedes_the_limit`, `election_of_other_cells` and `host_keeps_few_deltas`.

It was first seen with 0281e80, with 96 boards on seven 8-core VMs:

```sh
cellswarm-site run scenarios/{site,target-a}.toml --set scale_factor=0.096 --set disk_age_seconds=900 --machines ...
```

A strip of two boards fails at 660 s. Until then 0.62% of the messages are late, and 0.2% in the last minute; about a fifth of those windows exceed 1%.

- For the next 150 s, 3 to 40% are late. From 39 s after the fault, nodes without a fault declare themselves degraded with `slow_link`, and their cells move away and back.
- From 87 s after the fault, the kernel kills nodes for lack of memory: eight by the time that 98% are late. The testbed does not restart them, as a service manager would.
- The site does not recover, although 86 boards still run and are mostly idle.

Timeline, with means per board:

| From s | Answers/s | Late % | Errors | p50 ms | CPU % of quota | Card busy % | Reads/message | Read MB/s | GB/day, 4 KiB | 16 KiB | Top MiB | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 38393 | 0.21 | 0 | 85 | 58 | 12 | 0.01 | 0.16 | 35.3 | 83.7 | 52.1 | 0 |
| 300 | 38383 | 0.62 | 0 | 106 | 60 | 12 | 0.02 | 0.23 | 34.4 | 81.7 | 53.7 | 0 |
| 600 | 38348 | 0.20 | 0 | 86 | 57 | 13 | 0.02 | 0.23 | 34.7 | 82.5 | 55.7 | 0 |
| 630 | 38395 | 0.19 | 51 | 85 | 58 | 13 | 0.02 | 0.29 | 36.9 | 85.0 | 55.7 | 0 |
| 660 | 37925 | 7.13 | 10683 | 88 | 62 | 15 | 0.06 | 0.59 | 38.3 | 86.0 | 58.9 | 4220 |
| 690 | 37923 | 13.86 | 12386 | 91 | 62 | 18 | 0.09 | 0.80 | 43.4 | 91.6 | 60.7 | 1904 |
| 720 | 37729 | 11.81 | 11961 | 88 | 62 | 16 | 0.06 | 0.58 | 38.8 | 86.5 | 61.7 | 2262 |
| 750 | 36081 | 22.55 | 66883 | 102 | 66 | 16 | 0.08 | 0.67 | 38.5 | 84.3 | 61.3 | 6225 |
| 780 | 32143 | 24.95 | 189204 | 127 | 70 | 16 | 0.10 | 0.74 | 36.5 | 79.4 | 61.7 | 4032 |
| 810 | 21595 | 50.19 | 504996 | 5000 | 57 | 13 | 0.13 | 0.63 | 29.9 | 66.6 | 61.7 | 2219 |
| 840 | 13895 | 70.43 | 746281 | 5000 | 50 | 10 | 0.12 | 0.35 | 21.6 | 53.0 | 61.7 | 181 |
| 870 | 8076 | 83.10 | 916028 | 5000 | 38 | 8 | 0.18 | 0.31 | 17.4 | 44.6 | 61.7 | 766 |
| 900 | 3714 | 90.56 | 1040521 | 5000 | 30 | 6 | 0.11 | 0.11 | 12.9 | 36.7 | 61.7 | 0 |
| 930 | 1952 | 94.99 | 1093699 | 5000 | 27 | 6 | 0.17 | 0.11 | 12.3 | 34.8 | 61.7 | 0 |
| 1170 | 169 | 99.56 | 1146688 | 5000 | 23 | 2 | 0.53 | 0.04 | 4.6 | 14.6 | 61.7 | 0 |

No answer was wrong, but the run was stopped before its final check of the counters. The worst failover took 32 s.

The same build holds on 14 boards, where one board fails and the VM lost 4% of its time to other tenants.
The first guess was right in part: a successor is at its limits while it loads the lost cells, its answers look like a slow link, and the hand-over gives its own successors more to load, until their heap exceeds the limit.
The second, for the end, was right: some cells have then lost their majority, and each device publishes to 67 cells, so its window fills with publishes that cannot be acknowledged.
The testbed's charge for the executable is [about 10 MiB stricter](../cards-and-degraded-boards.md#the-card) than a real kernel would be.
