# Check of degraded boards and congestion control

A model that wrote neither mechanism read the code behind the promises of [health.md](../docs/health.md), and of rules 5 and 6 in
[flow-control.md](../docs/flow-control.md), and then tested them.

## Fixed

| Bug | Cause | Test that failed before |
| --- | --- | --- |
| An acknowledged write was lost if its host died, a second holder had lost it without a trace, and the third was degraded. | The candidate discarded the degraded member's promise, and relied on its repetition within the 100 ms that it waits after a restarted acceptor's. It now keeps that promise. | `promise_of_a_degraded_member_counts` |
| A floating address had no holder while every node that could hold it was degraded. | A degraded node acted like a drained one. It now ranks last. | `holds_the_addresses_that_no_healthy_node_can`, with a degraded node set to leaving as the driver did |

The manual said that fewer than half of the members can be degraded. Four of seven were, when their faults began together. It now says so.

## Open

This was measured in the simulator, with 7 boards at 33 messages/s each, and not traced. A longer route [no longer counts as congestion](congestion-control.md#delay-that-is-no-queue-and-calls-that-timed-out).

- **Extreme degradations exceeded the 5 s,** which [has since been fixed](bad-hour.md#extreme-degradations). With a delay of 1 to 1.5 s, 32 or 64 kbit/s, or a fifteenth or a thirtieth of the CPU on one board, up to 20 of about 2,300 calls
  were late from 5 to 15 s after the onset, and up to 4 failed. The verdict took up to 5.4 s for the delay, 7.3 s at 32 kbit/s, and 8.5 s at a thirtieth of the CPU. Afterwards at most one call was late.

By reading only: a drained or decommissioning node publishes no verdict, so it can be a proxy or relay while it is degraded. A hot cell with such a follower at 25% loss had no late call.

## What held

**Real processes,** one run each of the stress scripts that found the faults, with a release build from just before the last changes to the pacer. Late means failed or over 250 ms.

| Fault | 0.5.0 | Now |
| --- | --- | --- |
| A shared uplink fails for 5 s | 55% late 30 s afterwards | 0.1% |
| A black hole above 1,400 bytes | All writes of 2 KiB to its cells fail | None fails, no takeover |
| A follower of a hot cell loses 25% | 12 to 15% late | 0.0% |
| A strip is repaired over a shared uplink (saturated cores) | Up to 65% late | Up to 0.4% |
| A host loses 40% | 68% of its cells' calls late | 0.0%, one takeover per cell |
| A host's syncs take 1.1 s | Over 1,300 takeovers of 215 cells | 215 takeovers, 0.0% late |
| All syncs take 750 ms (saturated cores) | 80% fail | 0.0% |

Four histories of 60 s on 14 nodes under random faults, the last with both fixes, of HTTP, binary, MQTT and SSE clients, had no violation. Their checker detected all eight deliberate corruptions.

**Simulator.** `simulation/health.rs` passed with six further seeds. About 120 further runs varied the fault and its level: the host of a hot cell, four degraded boards of seven, two degraded beside two dead,
a restart while degraded, packed replicas, three replicas, MTUs of 200 to 600 bytes, a fault on all links and its end, and full links of healthy hosts.
None violated safety or marked a healthy board, and the latency was normal 5 s after each fault's end. A timer of a degraded host was at most 1.1 s late if it was due 2 s after the onset, and at most 0.1 s from 6 s on.
That is the time until a majority had a new version, which a takeover can also cause. Runs with 60 KB of padding were invalid, because their timer made no version without a fault either.

Not tested: more than 28 boards, a subscriber that has fallen behind, the dashboard, and an outgoing link that TCP clients fill.

## Changed tests

The four that asked less have since become [stricter](bad-hour.md#the-stricter-tests).

| Test | Finding |
| --- | --- |
| `known_issue_busy_cell_is_late`, `decoded_frames_round_trip` | Both now require more. |
| `black_hole` | It replaces the loss of the cells by a held load and no verdict. The successor's limit of 2 s became the call timeout of 5 s. |
| `cells_return_gradually_and_later` | It bounds the first two returns on both sides, which is as strict. |
| `check_host` with a slow CPU | It allows activations after the first 5 s, but requires no hosted cell at 5 and 15 s, and a held load between them. |
| `slower_board_sheds_some_cells` | It allows 1.5 moves per cell in 30 s. That excludes a lasting oscillation, but not one return. It does not show that the board sheds *before* it is congested. |
| `timer_of_an_idle_cell_is_on_time` | Any new version satisfies it, so it would miss a late timer if a takeover fell into its window. |
| `simulation/uplink.rs` | Six triggers assert the goodput of 95% of the capacity. The blackout asserts only 95% of the offered load. |
