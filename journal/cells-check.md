# An independent check of sinks, undo and shared runtimes

A model that had not written them read sinks, `restore --cell`, `export`, `stateVersion`, the variables of `apply`, the shared QuickJS
runtimes and the expiry of a publish against the manual. Every bug came from reading or timing; the histories showed no violation.

## Promises

A post leaves after its commit, in order, with one key, and gets one callback. An error other than `outcome_unknown` means no effect.
A dead endpoint blocks nothing. A stream loses no event without a gap. Secrets are never shown. An undo changes only the state, and that is
converted once. No run sees another run or type. A publish has no effect after its expiry.

## Fixed

| Bug | Cause | Test |
| --- | --- | --- |
| With a dead sink and four callers that each made 200 sends with `onError`, a `stop` was 9 s late, which was after the last call. Of 6,196 callbacks, 3,134 were dropped. | A call commits its excess sends to a sink, but requests and callbacks alternate. So calls kept up the backlog, which precedes every timer. It now precedes requests too. In a debug build, `stop` was then 0.5 s late, and none was dropped. | `calls_that_overflow_a_dead_sink` |
| A publish with an expiry of 1 s ran after 1.5 s. | It was sent before CONNACK. The handshake had left a read pending, so the socket dated the publish by its next read. A connection that is throttled within a packet did the same; that has no test. | `wait_for_connack` |
| A stream stopped for good at an endpoint with a smaller limit of the body than a full batch, which follows each outage. | It repeated the same batch after status 413. It now halves it. | `halves_a_batch` |
| A batch was dropped for any status with `partial write` in its body. Found by reading. | Only a 4xx now ends it. | None |
| `apply` printed a sink's URL with its password if a variable in it had no value. | The error quoted the string. | `errors_name_the_variable` |

Failing such a call was rejected, because a dead pager would then fail readings. Letting timers precede the backlog drops callbacks again.

## The catch-up of sends

A node kept 64 attempts waiting for a sink. The other cells paused for up to 4 s, and the slots were idle meanwhile. The queue now has 1 MiB,
or about 1,000 small sends, and a waiting task no longer includes the state of its request. These are alternating runs of `tests/benchmarks/sinks.py`,
but those without a delay are single ones, with a slightly earlier build as the baseline.

| 10,000 sends of 5,000 cells | Before | After |
| --- | --- | --- |
| After an outage, with answers after 20 ms | 19.5 s, 23.4 s | 8.5 s, 6.4 s |
| The same without an outage | 8.6 s, 10.2 s | 8.8 s, 6.7 s |
| After an outage, with answers at once | 10.7 s | 2.2 s |
| The same without an outage | 3.6 s | 1.4 s |

With 8 first attempts per node, 20 ms permit 2,000 sends a second. A stream has one batch in flight, so its rate is 700 events per round trip at most.

## Without a finding

- `test_sink_history.py` passed eleven runs with kills, a pause and a partition. Its checker detects eight corrupted histories.
- After a full restore, 200 expired sends all had `outcome_unknown`, and the others kept their keys. A cell that was deleted during an outage had a gap.
- InfluxDB took extreme numbers, empty, long and reserved keys, and control characters.
- `restore --cell` restored 10,000 cells, a deleted one and one of 200 KB, and each was migrated once under concurrent calls. Damaged files are refused before any change.
- 14 types of three sizes changed globals, prototypes and module state, exhausted memory and stack, and left promises pending, in 1,200 random calls.
  None of the 813 checks between them saw a trace. A run could still allocate 6 MiB.
- In a trace of five nodes with six scripts and a sink, all 85 system calls, `memfd_create` included, are in the unit's filter. No mapping was made
  executable after the fact, or both writable and executable. The unit itself was not run under systemd.

## Open

After a rollback whose hook writes nothing, the stored version stays 2. If the earlier code then stores 5 liters, the next upgrade reads 5 milliliters.
Lowering the version would instead multiply each value that it has not written. One number cannot describe such a mixed state. Refusing the deployment of a
lower `stateVersion` without `--force` would at least make it a decision, but needs the version in the catalog.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_cycle_of_three_cells_drains_full_outboxes` | Stricter. It exceeds the limit again, counts exactly, and asserts a full outbox. |
| `refused_sends_displace_no_callback…`, `…wait_in_the_socket…`, `…expiry_interval_of_zero` | They were expected to fail, and keep their assertions. |
| The ledger's choice of a send's mode | Stricter. One send in seven now fails, and one expires, whatever the length of the log. |
