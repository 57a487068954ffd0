# Boards that reboot for hours

## Questions for several machines

1. Do 15 boards at the company's density stay flat through 15 reboots, with and without shedding and a larger cache?
2. Where do the reads and the maintenance that rise with a disk's age end?
3. How long does a board with 10,000 replicas take to vote again?

Every run is `target-a.toml` on 15 boards and one 8-core VM, once, with reboots of 30 s. The VMs differ, so compare rows only roughly.
*Sticky* devices reconnect only to boards that answer other devices. *DNS* devices choose any board ([both models](device-shedding.md#problem)).

## The value cache

With ccd7768, the first reboot after 3,600 s of aging left 24 to 48% late for 30 s. We first blamed the age of the disks.

| One build, sticky devices, the first reboot | Late in each 10 s from the fault, % |
| --- | --- |
| The nodes have run through the aging | 12, 31, 50, 37, 29, 27, 28, 36, 10 |
| They were restarted on such disks | 12, 0.1, 0.1, 0.1, 0.5 |
| They have run through it, with `--cache-mib 11` | 7, 0.1, 0.2, 0.5, 2.0, 1.5, 0.4, 2.6 |

So the cause was in memory. A running host pins the page that every message writes. With its map and its other sections, a cell then takes about 4 KB that no eviction of pages frees,
and 2,000 fill the cache. Each of a successor's 333 further cells displaced a whole value, whose next load reads its partition's chunks. That mechanism is inferred from the code and these three runs.

| Option | Verdict |
| --- | --- |
| A default of 11 MiB | Every board fills it with unused pages, and keeps 3 MiB less for a failover. |
| A budget per hosted cell | The 4 KB depend on the workload. Not built. |
| Grow whenever four passes free too little | A backlog of large values then took 12 MiB, against a tested limit of 10. |
| **The same, only while values below 8 KiB have three quarters of the bytes** | Chosen. It takes at most three eighths more, and shrinks as cells leave. |

**Its gain on the final code is not shown.** A profile-guided build of 8c976ad7, which lacks it but has [the other fixes](company.md#the-cascades-causes), also held its first reboot with either model.

## Fifteen reboots

*Final* is a plain release build with shedding and the cache's extension, close to b37f41a. The first row had 600 s of aging, and the others 3,600.

| Build | Devices | Reboots; interval, s | Late between them | Most devices on a board |
| --- | --- | --- | --- | --- |
| 79b4ac7, plain, stopped at 4,860 s | Sticky | 10; 480 | Nearly every 10 s under 1%. From the tenth reboot on, 12 to 85%. | Not sampled |
| ccd7768, plain | Sticky | 15; 200 | 0.25 to 39%. Six periods exceeded 1%; 2,294 of 3,091 windows held. | Over 110 |
| Final, stopped at 1,770 s | Sticky | 11; 160 | 0.10 to 0.43% after nine; then 3.1 and 5.7% | 144 |
| 8c976ad7, profile-guided, stopped at 1,530 s | DNS | 10; 160 | 0.09 to 0.11%; every window held | 75 |
| **Final** | DNS | 15; 160 | **0.09 to 0.12%; all 2,401 windows held,** the worst with 0.20% | 67 |

The stopped runs did not check their counters. No node was killed in any. With ccd7768, the peak was 56.7 MiB, the worst failover 13.9 s, and 2 of 185,116 relay values did not reach a connected relay.

**Sticky devices still break the load,** once five or six boards carry all 450. `company-reboots.toml` keeps them. `company-reboots-dns.toml` has DNS devices, so its figures do not compare with [the earlier two hours](company.md#two-hours-with-reboots).

The last row lasted 2,430 s. All 14.6 million acknowledged writes were verified, the peak was 53.1 MiB, and a board wrote 37 GB a day.
**One failover took 5.02 s, which fails that check;** the others took 2.2 to 4.3 s. Nodes shed 473 connections. Outside the failovers, 170 publishes got no acknowledgement, probably those that crossed such a close.
One of 145,714 relay values was missed while its relay had no connection.

| From s | Late, % | CPU, % of the quota | Reads per message | Top MiB | Mean heap, MiB | Files, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 150 | 0.10 | 66 | 0.05 | 51.4 | 27.8 | 530 |
| 630 | 0.10 | 63 | 0.02 | 50.5 | 27.7 | 460 |
| 1,110 | 0.10 | 67 | 0.01 | 52.9 | 28.1 | 400 |
| 1,590 | 0.09 | 60 | 0.01 | 52.8 | 27.6 | 460 |
| 2,070 | 0.09 | 64 | 0.01 | 51.4 | 27.5 | 480 |

Each row is 30 s; the heap and the files are from a sample within 150 s. No DNS run was made without shedding, so its gain is not separated from that of the device model.

## Where the growth with age ends

*Final*, during 12,600 s of aging at ten times the usual rate, in steps of about 1,000 s of age. The heap and the files are from the nearest sample.

| Age, s | Maintenance, µs per message | The store's reads per message | Mean heap, MiB | Files, MB |
| --- | --- | --- | --- | --- |
| 1,200 | 6.3 | 0.009 | 26.2 | 360 |
| 3,200 | 8.7 | 0.014 | 27.5 | 560 |
| 6,200 | 9.2 | 0.026 | 28.4 | 630 |
| 9,200 | 8.7 | 0.022 | 28.9 | 600 |
| 12,600 | 7.3 | 0.021 | 28.3 | 590 |

All level off within two hours, presumably once every partition has been folded, so the store needed no further bound. On those disks, one reboot had a worst failover of 1.57 s, every window held, and the peak was 52.2 MiB.
For two minutes after an aging, folds catch up, and a board writes 62 GB a day instead of 35.

## From power-on to voting

From the start of the process until its log had ten new records, polled through `/metrics` about every 100 ms: **0.97 to 1.83 s in 26 reboots**, with about 10,000 replicas on a card. The card does not charge for the executable.

## What remains

- **Two hours in real time were not run with the final code, and the aging does not stand in for them.** Its messages emit no event.
- **Stored events grow in the cache.** Each takes 117 bytes, a cell keeps 256, and only the state is paged. The device path emits one per 100 messages, which is 1.6 MiB per board and hour, for 36 hours (computed).
  That would use up the extension in about two hours, and fits the collapse of the first row at 4,440 s, which was not traced. Dropping expired events would report gaps that hide no command, so the section needs paging.
- Floating addresses are ranked by a plain hash. With one address per board, some boards hold several and a third hold none (computed), and shedding cannot move a device that knows one address.
