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

## Second trial: 0.3.0

A model that wrote none of the code followed the manual on `dev` clusters of 9 and 6 nodes, with two
builds from before the release. `apply`, `call --all`, `decommission --power`, `bench --mqtt` and the
dashboard had no manual yet, so they were tried from `--help` and their source.

| Tried | Result |
| --- | --- |
| The tutorial; `new` and `test`; a dose with `mosquitto_pub` and `mosquitto_sub` on the greenhouse's routes | As documented |
| Renaming `stop` during a dose, then a rollback | Refused without `--force`. `errors` and `doctor` showed the timer, and the rollback stopped the pump. The expired "on" was not replayed. |
| `apply` with `--dry-run`, twice, and with two contexts of which one has a wrong token | The second run changed nothing. The failing context did not stop the other. |
| `cell delete --all`, a late retry, `deployment remove`, and a new deployment | The retry was a duplicate, and the cell stayed unlisted. A call with an invalid payload lists it again. |
| `decommission` of a dead strip, and of two live nodes | Removed; unknown labels and live nodes with `--dead` were refused. |
| `deploy` with zod 4.7 | A module of 588 kB that validates its payload |
| The `time` commands, with wrong zones, dates and nodes | Clear errors; `doctor` reported a time that was set a day ahead. |
| A token for one cell and method; `access_token`; a preflight | Other cells, methods and origins were refused. |
| The dashboard in Chromium, 390 pixels wide, over HTTP | A double click and a second Send dosed once. After its node was killed, it called through another. |
| 92 variants of the site file, a payload, a script, the key and `ca.pem` | Byte order marks and CRLF were read correctly. None was misread. |
| `bench --mqtt` at 100 messages/s | 478 writes checked, none wrong |

Not tried: `call --all` on 50,000 cells, the dashboard over HTTPS, and the neighbor table.

| Defect | Fix |
| --- | --- |
| `call --all` kept a partly failed run for ever. After `set 1` failed in one cell and `set 2` succeeded in all, a new `set 1` skipped the other cells, printed their old replies as new, and exited with 0. | Only the latest run resumes by itself, within an hour. Repeated lines have `is_duplicate`. |
| `apply` with a renamed route and a misspelt method removed the old route and then failed, which left the topic unrouted. | All routes are checked and replaced in one step. |
| `decommission --dead` right after a kill waited for 60 s without output. | It stops waiting for a member once gossip reports it down. |
| Repeating a successful `decommission` of live nodes gave `not_found`. | It succeeds. |
| The README's cell had no expiry on "on" and no range check. | It has both. |

The first four were tried again after their fixes, and passed. The dead strip was removed in 1.4 s.

These remain: `errors` shows only the first line of a message, which for zod is `[`, and
`token create` accepts a type or method that does not exist.
