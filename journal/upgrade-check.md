# An independent check of upgrades, golden files and packed timers

A model that had not written them read this code against the manual, and then recorded clients and devices on real processes.
The three bugs came from reading.

## Promises

No disk changes before the operator starts the upgrade, and the site can always run one of the two releases. A conversion
resumes after a power loss. Through a rolling upgrade, a downgrade and `finalize`, every message, timer, send and command takes effect
once, and no cell waits for 5 s. A release build cannot reach the test-only version. A golden file fails if its format changes.
A packed host fires each timer once and on time, and forgets no promise.

## Fixed

| Bug | Cause | Test |
| --- | --- | --- |
| With 3 of 6 boards short of disk space, `reboot --together` converted the other 3. Neither release could then run the swarm. | The space was checked after the permission. A node now checks before it waits, which costs one more read of its directory. | `converts_nothing_while_boards_lack_free_space` |
| After a power loss between the new manifest and the identity file, a node waited for its permission again. | The permit named the latest boot in either format. | `permit_and_free_space_last` |
| After the last timer of a packed host had fired or was cancelled, the cell kept the status `PendingWork`, and stayed awake with its old queue. No timer was lost. | The restored queue had the default content ID, which is also that of an empty table. | `host_is_idle_after_its_last_timer` |

## Golden files

The samples of messages, packets, values and files came from simulated runs. Two commits in one hour that changed no format needed an update
of `messages.txt`, and an unrelated numbered enum one of `layouts.txt`. The samples now have fixed inputs. The declarations had
missed the order of error codes, which replies store, and the types of cron timers and sinks.

| Mutation | Golden files that fail |
| --- | --- |
| 75 timeouts a quarter longer, and folds over three times as early | None |
| Two frame kinds swapped | `packets` |
| Two tags of stored operations swapped | `files` |
| An error code moved | `messages` |
| Two fields of a cron occurrence swapped | `layouts`, `values` |

The last four ran in one build. Still reported although they are harmless: a renamed postcard field, and a new type of the HTTP API.
Still missed: a changed encoding of a tuple that is neither in a declared type nor in a sample.

## Histories

`test_upgrade_history.py` has 10 nodes in two zones, three rules, 24 devices that disconnect at random, and doses with a timer and a send.

| History | Runs | Result |
| --- | --- | --- |
| Upgrade, downgrade with a crash every 7 s, upgrade, `finalize` | 21 | No violation. In the 11 runs that were read for it, the longest wait of a dose was 0.46 s. Groups missed up to 9 doses, each reported. |
| From 0.5.0 with `reboot --together`, then the first zones and rules | 30 | In 3 runs, a QoS 1 session got a command after a later event of its cell. |

In the one such run whose history was printed, 0.5.0 had sent a command and a value, and stopped before it had stored the PUBACK.
The new release cannot tell that from a command that never arrived, and repeats it. Dropping it would lose doses, so the
manual now says so, and the test permits only such repeats.

`reboot --together` also completed a site of which 1 or 3 of 6 boards had been converted by hand, through a node of either release.
An optimized build with `CELLSWARM_TEST_NEXT_VERSION` set reported version 6 as its highest. Its file contains that name,
but only as source text.

The tests that changed with the cluster version and the store are as strict as before, or stricter.

## Open

- The disk can fill between the check and the permission, if a board waits for days. Freeing space and restarting it is the remedy.
- `upgrade start` counts a node that it cannot reach as stopped. Through a tunnel to one waiting node it would convert that node,
  and then each board that reboots with the new package. `reboot --together` completes that upgrade.
- `upgrade status` says `finalized` at a converted node while the others run 0.5.0, because they do not answer it.
- Untested: the conversion of a large disk on a slow card, packed timers on real processes, and a new placement of cells with a rule.
  The checks of followers wake a host every 30 s, so a test of its own waking must drop them.
