# Operator trial

The trial followed the README and the manual on real processes, before any source was read. The runs
under systemd and on ARM came afterwards. All ran on an 8-core VM shared with other builds.

## What ran

| Setup | Tried | Result |
| --- | --- | --- |
| `cargo install --locked --git`, at 980723a | `demo` in an empty directory | 4,463 readings, no violation |
| The binary of the amd64 package | The same | 4,062 readings, no violation |
| 8 loopback nodes with TLS, dev profile | Tokens, limits, MQTT, contexts, completions, the dashboard in Chromium, restore into 5 nodes | As documented |
| The same, under `bench --rate 50` | `reboot`, `decommission`, `key rotate`, `backup` | 3,008 messages, none failed, slowest 74 ms |
| The same | The TOML file, key, `ca.pem` and a cell in other encodings and line endings | Read correctly, or refused with an error |
| The same, 6 nodes | Upgrade from format 1 to 2; downgrade | Data opens; the earlier build refuses it |
| Prometheus, scraping those nodes | `docs/alerts.yml`, with each `for` at 2 s | All 9 rules evaluate. Those for unavailable cells, down nodes and a wrong key fired; the others were not provoked. All 9 later fired on synthetic series in `promtool`. |
| The dashboard, given recorded responses of 1,000 nodes and 167,259 cells | Before and after a strip loss | All nodes drawn, 25 of them as down; a refresh takes 44 to 62 ms in the browser |
| The amd64 package in Debian 12 (systemd 252, Linux 6.1) under qemu-system | The hardened unit | Scripts compile and run, and their CPU, heap and stack limits hold. Exposure is 1.4. |
| The same | SIGSTOP; SIGKILL; a power cut | The watchdog fired after 31 s. The node returned each time. |
| The same | Reinstall; purge | No restart; the key and the data remain |
| The site testbed in that guest, 6 boards | cgroup v2 | All 8 checks passed in one run. Emulation is slow: a second exceeded the restart limit by 0.8 s, and a third timed out while creating cells. A lowered `memory.max` killed a board and failed the run. No cgroup remained. |
| arm64 and armhf release builds under qemu-user, at 980723a and f78fced | `scripts/test-architectures` | They hosted 2 and 11 of 30 cells, with the replicas of an x86-64 swarm. |
| Two such nodes and one x86-64 node | Wasm and script cells, their limits, `bench` | 1,175 and 1,164 writes checked, none wrong |

Under qemu-user, a script process needs a binfmt_misc interpreter that passes `-L`, because the node
clears its child's environment. A user namespace can register one privately.

## Defects

| Defect | Fix |
| --- | --- |
| The unit makes the key file read-only. After a rotation, the node therefore used and accepted the retired key at every start, until it had read its catalog (260 ms in the guest). | The stored keys are loaded before the node starts. |
| `reboot` went on to the next batch after a node returned with another wire version. That node answered the client, and the hosts of idle cells listed it as current. | A voter that does not answer its peers counts as lagging. |
| systemd restarted a decommissioned node forever (5 times in 25 s), and each start wrote to the disk. | Exit status 3 and `RestartPreventExitStatus` |
| systemd dropped the power label if `cellswarm.env` began with a byte order mark. | The documented file starts with a comment. |
| `decommission` of the only `--url` node moved its replicas and then failed. | It falls back to the other members. |
| `doctor` found no problem in `Rack1` beside `rack-1`, or in a node left draining. | Two findings |
| `status` listed `strip-10` before `strip-2`. | Ordered by length first |
| A node that could not start a script process logged nothing, and calls timed out. | A warning |
| `context set` stored an invalid URL; `--context` was silently overridden by the environment; `CELLSWARM_LOG_FORMAT=JSON` was refused. | An error, a warning, and any case is accepted |

## What remains

- A host that cannot start a script process keeps its script cells, which then do not answer.
- `--expect-version` compares release numbers, so it cannot tell two builds of one release apart.
- The ARM packages were built but not installed, and nothing ran on real boards.
