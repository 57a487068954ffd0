# An independent check of the packages, earlier releases and the dashboard

A model that had not written them followed the manual on blank Debian systems, ran the ARM builds under qemu, opened the data of
every release, and used the dashboard in Chromium. No stored data was lost. The machine had 20 cores and a load average of 60 to 170 throughout.

## Fixed

| Bug | Cause | Test |
| --- | --- | --- |
| **Two taps on Retry dosed twice,** at a window width of 1,000 pixels | Retry shared a row with Send. Hiding it moved Send under the pointer, and Send's guard knew of no earlier press. | `two taps on Retry dose once at every width` |
| A cell's page showed the previous cell's plot until its own arrived | Nothing cleared it, also at a change of series or range. | `a plot has exact numbers…` |
| A minimum of 1,234,567,890,123 read 1,234,570,000,000, and long axis labels were clipped | Six digits, and a fixed margin | The same |
| **Values** showed 9007199254740993 as …992, and took `bed/a/typo` for `bed/a` | `JSON.parse`; a split at every slash | `the table of values has exact integers…` |
| With 3 of 7 nodes down, **Values** still said "Loading…" after 9 s | Each page waits for its timeout, and the list was rendered after the last. | The same |
| `#cell=bed/1/state` requested another route; a log line in base64 was not marked | | `a malformed cell name is searched…` |
| On a board with an edited `cellswarm.toml`, `apt install -y` of the upgrade failed at a prompt, and left the package unconfigured | It was a conffile, and its comments had changed. | None; checked in containers |
| `doctor` failed with `unheld_addresses` right after `reboot --together`, in 3 of 3 runs; afterwards in none of 3 | Nodes take addresses about a second after they are ready. The manual's loop over sites stopped there. | `a_restart_of_all_nodes_ends_when_the_addresses_have_holders` |

## The emulated demo

It failed for lack of CPU, and its own devices made that worse. An instrumented `armhf` demo used 3.4 cores. Once an answer took over 1 s, each device
reconnected to the next node. That cost a write of its session record and a repeated publish, so the next answer was late too. The next fault came
after 1.5 s whether or not the farm had recovered, and a wait of 15 s then ended the run.

The first guess was the proxy that carries all packets in the demo's one thread. It used less CPU than any node. The second was memory pressure,
which every emulated node reports; the demo passes with it. An x86-64 debug build under a quota of a quarter of a core reproduced the failure:

| Three runs each | Fixed timeouts | Timeouts that follow the latency, and faults that wait for readings |
| --- | --- | --- |
| Runs that reached the verification | 0 | 3, with no violation |
| Reconnections in a stage | 126 to 331 | 3 to 37 |
| Readings in a stage | 41 to 297 | 683 to 1,224; a stage now lasts longer |
| Slowest reading of a stage | 16 to 33 s | 4 to 18 s |

The limit of 5 s stays, so a starved demo still fails, but only after its verification, and it names the likely cause. So did one instrumented run
afterwards, at 6.3 s. The nodes did not shed the reconnections well: firmware with a timeout of 1 s would meet the same on starved boards.

## ARM

| Optimized package | Demo under qemu | `scripts/test-architectures` |
| --- | --- | --- |
| `armhf`, b3968958 | Passed; slowest reading 4.7 s, at a load average of 168 | 11 of 30 cells hosted, with the same replicas |
| `arm64`, 7a04bd06 | Passed; 1.2 s, at 59 | 4 of 30 |
| `armhf`, 50efbc9c, with the changed demo | Passed; 1.3 s, at about 65 | 11 of 30 |

Reading every cast to `usize` and most products that were added since 0.5.0 found no 32-bit fault. The tests of b3968958 then ran for `armhf` with overflow checks:
all unit tests, the suites of storage, transport, types, membership, both engines, the node and the client, 13 of 14 tests of earlier formats, and 273 scripted tests
before a time limit. The package passed 80 MQTT tests. These failed:

| Test | Cause |
| --- | --- |
| `value_that_json_would_lose_fails_the_run_at_every_exit` | The handler's limit of 1 s of CPU |
| `restores_a_backup_of_format_version_3` | It waits 60 s for 200 sends with a million iterations each. The other four backups passed. |
| `native_buffers_of_a_run_are_bounded` | Probably qemu, which does not apply `RLIMIT_DATA`. That bound is untested on ARM. |
| `known_issue_busy_cell_is_late_for_over_5_s_after_an_outage` | The known issue did not occur. Why the run differs on 32 bits was not examined. |

A test with a Mosquitto bridge needs `user root` in a user namespace, on x86-64 too. The simulator's seeds and the fault tests did not run on ARM.

## Installation

Three Debian 12 containers ran systemd 252 under `systemd-nspawn`, on one bridge. They followed the installation guide with the package of 0.5.0: discovery, TLS, the time,
floating addresses and the greenhouse example. Then came the upgrade, an early reboot, a return to 0.5.0, `reboot --together`, a rolling reboot, a kill, removal, a purge
and a new installation, after which the board rejoined. The demo passed from the package as an ordinary user, and from `cargo install --git`.
A container cannot apply the package's sysctl file, and has no hardware ID.

## Earlier releases

The fixtures came from commits before each release, and no disk had routes, limited or revoked tokens, or an earlier deployment.
`scripts/create-release-fixture` now ran with the binary of each of the five releases, and all disks and backups opened whole.
A fixture with a valid token in place of the revoked one fails. Cells that 0.1.0 or 0.2.0 deleted can be listed just after the upgrade, as those releases listed them.

Stored sessions expire after 30 days, so those tests set the nodes' clocks to the fixture's date. With clocks 40 days later they still passed, probably
because the client connects before the first sweep.

Against this version, 0.5.0's own tests passed unchanged: 26 of the Python client, 16 of the TypeScript client, 11 of the tutorial, the MQTT guide and outside tools,
the greenhouse and bundling tests, and its Rust examples with the new SDK. Its command line ran 14 commands and a checked `bench`. None of its 62 help pages has lost a flag.

The eight scripts of wrong answers from the trial of 0.5.0 all report their fault absent, and its seven false claims are true or corrected. "Never delivered later"
still ends at a 3.1.1 bridge, which the manual and the node now warn of.

## The dashboard

It ran with 11,000 cells, 1,500 devices, three kinds of limited token, markup and control characters in names and values, and 3 or 5 of 7 nodes stopped.
Every incomplete list said so. For a second after a failure, the overview had lower bounds, and then the exact counts. The other faults of 0.5.0 have passing tests,
apart from the two that [its journal](dashboard.md) names.

A plot of samples near ±10^308 is empty. Safari and Firefox remain untried.
