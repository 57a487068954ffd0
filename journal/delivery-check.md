# An independent check of delivery to devices

The check followed [the rewrite](delivery-cursors.md): a reading of the code against docs/mqtt.md and docs/delivery.md,
a recorded history, and a second reading of the changed tests.

## Faults

Each test failed before its fix. They are in `tests/regressions/test_consumers.py` unless the row names a file.

| Effect | Cause | Found by | Test |
| --- | --- | --- | --- |
| A group lost its waiting doses, unreported | A member that already read the cell, or had QoS 0, never asked for them | Reading | `any_member` |
| The same, with a wildcard or a new cell | Only the consumer told a new member of an absent one, and it did not exist yet | Reading | `wait_for_another`, `without_the_records` |
| A member got doses from before its SUBSCRIBE, for up to 30 days | The consumer kept the filter after UNSUBSCRIBE, a clean start or a restore | Reading | `group_without_sessions`, `restored_cell` |
| A dose followed the stop that another member had sent | A reply that had waited at a paused node counted as new | Reading | `pause_beyond_its_lease`, in the simulation |
| No SUBACK and no value, for ever | The consumer of an ended session looked like a pending registration | Reading | `consumer_of_an_ended_one` |
| The same after an upgrade | The SUBACK waited for a block, the block for an open exchange, and that for the SUBACK | History | `exchange_of_an_older_session`, in `tests/mqtt/test_upgrade.py` |
| No value of any cell while the record had no majority | 128 queues that waited only for their blocks used up the connection's capacity | Reading | `blocks_wait_for_the_record` |
| An OFF waited for ever | Its timeout did not cover a command that waited for the slot of an unanswered, settled one | Reading | `unanswered_one` |
| A dose followed a later value | A filter returned during an outage, with the start that the consumer had kept. The known issue was wider than stated: any filter, although replicas of the record answered. | History | `returns_during_an_outage` |

Repeated SUBSCRIBE packets also grew the registration of an unavailable cell without limit. That has no test.

The simulation models neither the SUBACK's wait nor members that join later, and most faults were there.

## Since when do commands wait for a group?

| Option | Verdict |
| --- | --- |
| One filter per member in the consumer | A clean start, an expiry and a wildcard cannot update it. |
| An index of members in a session shard | It needs a new stored key, a quota and a sweep. |
| Read all session records | Built. It has no stored state. It runs only when a member finds unfinished commands from before its filter, once for all cells that ask together. Its cost on slow links is not measured. |

A wrong guess: a restored consumer would lock its device out by its higher epoch. Client keys depend on the swarm, so only groups met their old consumers.

## The history

`tests/regressions/device_history.py` runs 24 raw clients on 7 nodes: MQTT 3.1.1 and 5, QoS 1 and 2, both kinds of QoS 2 receiver, persistent
and clean, exact and wildcard filters, and two groups. They drop connections at random packets and change a filter, while up to three nodes are killed,
paused or cut off, a route comes and goes, and a cell is deleted. A variant starts on 0.5.0, and kills all nodes with open exchanges.
The checker finds lost, repeated and reordered commands and missing values, and its own tests show each.

Before the last two fixes, one of two fault runs and the first upgrade run failed as above. Afterwards, four fault runs (seeds 2, 6, 7 and 8:
4,698 events, 87,718 executions, 2,028 connections) and three upgrade runs (seeds 3 to 5) had no violation. Seeds 11 to 13 of `test_random_faults.py` passed.

It matches losses to reports by count, per client and topic, from logs that give only an upper bound. It has no expiries, fallbacks or publishes;
`tests/mqtt/test_random_faults.py` has those. The load is about 8 events per second, so overload is not covered.

## The changed tests

Each change follows from an accepted behaviour or is stricter. Two assert less than before:

- `test_a_cancellation_at_a_minority_is_reported_before_its_value` no longer expects the reports again after their node has failed. `route drops` then lacks
  the loss; the log and the gap flag have it.
- `test_a_value_that_waits_for_a_command_delays_no_other_cell` no longer covers a wildcard's first command without the record, which now gets a single attempt.

## Open

A connection without its record trusts the newest replica that answers. If that replica has missed an acknowledged UNSUBSCRIBE, the filter returns with
the commands that later values have passed. This needs two faults in turn. A consumer could store the removal of a filter of one cell, but not that of a wildcard.
