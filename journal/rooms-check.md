# An independent check of placement rules and cut-off zones

A model that had not written them read both against the manual, used the commands with bad input, and recorded devices under faults.

## Promises

A rule keeps its cells in their zone through failures, and a change of rules loses no message. Bad rules and names get a clear refusal.
A cut-off zone serves its cells and devices through reboots and reconnections. No command is repeated, reordered, or lost without a report,
and a resumed session gets its queued commands. A DISCONNECT discards the will.

## Fixed

| Bug | Cause | Test |
| --- | --- | --- |
| A device that resumed in a cut-off zone lost its queued doses, with a report: 7, 26 and 18 doses in 3 of 6 histories. | An open QoS 2 exchange behind a withheld command counted as stalled. That started the 3 s timeout of every cell's commands, although the client's window was free. It ended together with the 3 s wait for the filters. The timeout now needs a full window. | `open_exchange_cancels_no_command` |
| Wills ran after a DISCONNECT in a cut-off zone that then rebooted: all 20 with at most 150 ms in between, and none of 30 with 1.5 s. This is why the first control loop failed. | The node waited 250 ms for the record before it wrote to its own disk. A minority now writes first, and then closes the socket. | `discards_the_will_through_a_reboot` |
| An MQTT 5 gateway stopped serving its own zone, although the manual promised refusals. | A refusal needed 960 waiting publishes, and paho's window has 20. | `version_5_gateway` |
| The cells of a `--node` rule left their zone when that board's record expired. | The zone label expired with it. They now keep the zone that has a majority of their replicas, which needs no stored state. Records that never expire would have needed a limit of their own. | `expired_node_stays_in_its_zone` |

## Histories

`tests/regressions/room_history.py` runs 24 devices on 15 nodes through six cuts, with kills, pauses and isolations inside the cut-off zone.
Its second case also changes the rule before each cut, and lets devices connect to any zone. Seeds 1 to 3 of both cases, with 74,894 executions,
had no repetition, reordering or unreported loss before the fixes. The checker accepts any reported loss, so only its count of missing doses showed the first bug.
It now requires every dose of a device that stays in its zone and has no wildcard. After the fixes, the first case passed that with the same seeds (45,847 executions).
Wildcard devices missed 4 doses there, which were reported as `unconfirmed`.

## Changed tests

| Test | Verdict |
| --- | --- |
| The three of [the rooms](rooms.md#changed-tests), and the delivery simulation | As strict or stricter. The test of a cancellation needs its eight further filters, because nothing else is cancelled any more. |
| The control loop without wills | Looser, and restored by the new test of wills. Its paho clients do not wait for the node to close the socket, so they would still race with the write. |
| The simulator's runs with zones, the storage model, and the site's verdict | Not looser. A run with zones spares the nodes that a zone needs for its replicas. |
| `cell_of_a_node_stays_in_its_zone_and_returns_to_that_node` | It failed at 3 of 40 other seeds. A follower that got a repeated first request hosted the new cell for up to 4.6 s, while the node was still `Starting`. It now checks the config at once, and the host after 6 s. |
| `test_a_value_that_waits_for_a_command_delays_no_other_cell` | [Looser](changed-tests.md) then, and [restored later](heals-and-blackouts.md). |

## Open

- MQTT 3.1.1 and QoS 2 publishes to other zones still fill the window. The only fix without loss is a durable queue in the zone, with the token's permissions and the publish's message ID.
- A reboot within one disk write of a DISCONNECT still runs the will.
- Found by reading, and [fixed later](bugs/minority-deletes-members.md): after 7 days a cut-off zone deleted the other members.
- Floating addresses of zones were read, and not run again.
