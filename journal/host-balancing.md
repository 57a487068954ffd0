# Moving hosts off congested nodes

## Problem

A host sends four copies of each change and runs the handler, and hashing gives every node of equal weight an equal share of the hosts.
A quorum can do without a slow follower, but not without a slow host. One slow board of five took the held rate from over 20,000 messages/s to under 2,000.

## Design

Only the host moves, among the cell's replicas, by the invitation that already returned cells after a reboot. No state is copied, and no two nodes compete.

- A node is congested while its admission window is being limited by its link or CPU, or its round trips to most peers are long. The latter shows a full inbound link.
- After 1.5 s of that, at 200 hosted messages/s or more, it offers its busiest cells to the next member in rank: 3% of its load in the first half second, and half as much again in each next one.
- An invitation states the cell's rate. A congested node declines it, as does one that would exceed 85% of the rate at which its own last congestion ended. That gap prevents oscillation.
- A node forgets that rate when its traffic has halved for 5 s, or after 5 minutes. So under constant load a node with a slow link gets its cells back, and gives them up again, every 5 minutes.
- A cell above 500 messages/s never moves. Its neighbors do.

Gossiping each node's load was not built: the receiver's own answer is more recent and needs no state on other nodes.

## Results

Three alternating runs with and without balancing (as in 11cf0e3 and 4c1ab45), on a 32-core VM, four scenarios at a time:
`scripts/compare-peers --systems cellswarm --scenarios SCENARIO --rates ...`, with rising rates of 4 s each, or 8 s with a slow node.
For the slow CPU, one node of `boards-5/uniform` ran with `nice -n 7` on a core beside a busy loop, which leaves it about a sixth of it.

| Highest held rate, messages/s | Without | With |
| --- | --- | --- |
| `boards-5/slow-link` (one link of 3 Mbit/s) | none from 2,000 to 6,000 | 7,000, the highest offered; p99 59 ms |
| One slow CPU | none from 2,000 to 10,000 | every rate up to 16,000, the highest offered; p99 36 ms |
| `boards-15/zipf` | 40,000, 40,000, 44,000 | 44,000, 36,000, 44,000 |
| `boards-5/zipf` | 24,000, the highest offered | the same |
| `boards-5/uniform` | 21,000, the highest offered | the same |

It stays on. It does not make a slow link invisible: the steps from 2,000 to 4,000 messages/s were late while the cells left, with a p99 of up to 4.2 s.
Without balancing, two slow-CPU runs held 13,000 or 16,000 after every lower rate had failed, probably because the node by then looked dead and lost its cells.
Five of the six slow runs without balancing reached the time limit before their final count.

With all five boards overloaded (40,000/s offered for 9 s, one run on a shared 8-core VM), 7 of 5,260 cells moved.

**The guess that Zipf load would gain was wrong.** A likely reason is that the node that fills first does so through a few cells that are too busy to move.

## What failed

- **A constant 5% per pass** (commit 139a1b9) moved only 7 cells a second. Cells that look busiest over half a second are mostly so by chance, so each relieved less than it seemed to.
- **Remembering the rate at which congestion began** (the same commit) would refill a node whose link is full from its work as a follower alone. That was reasoned, not observed.
- **Expiry by time alone** failed the simulator's check that cells return to their preferred hosts once faults and load end.
- In one run on an 8-core VM shared with other builds, the slow link still failed from 7,000 messages/s on, with no cell left on it. The cause was not established.

In 5 of 100,000 simulator seeds an idle node never took its cells back: the invitations that it declined counted as the traffic
that keeps a low capacity in force. Fewer than 20 register messages a second now count as idle.

## An overloaded swarm exchanged hosts

The 7 moved cells above were too good. `boards-5/large` held 21,000 messages/s, and after 8 s at 32,000 it answered only 15,700 to 18,500 of them.
Counts by message type showed elections during the overload, and up to 200 declined invitations per second and node after it. Each node had accepted the others' cells
in a gap of its own congestion. It then refused its own cells back, because it had measured its capacity during the overload.

A node now takes only its own cells for 10 s after a lasting congestion. The search then ends at 21,700 instead of 19,000, in one run each; that build also had
shorter range edits and a new admission queue. `boards-5/slow-link` still holds 7,000.

## A capacity that only fell

On 300 boards at 204,000/s, 0.5 to 1.2% were late in most of the first 80 s. Then one VM had 30 to 49% steal time for a minute, and 7 to 17% stayed late until the end, long after it had recovered.
Every board that had once been slower kept its reduced capacity for five minutes, and refused its own cells: one VM's boards hosted 45 cells each at 55% of their quota.
Boards without such a record accepted any number, up to 487 where the mean is 167. When their VM became slower, nobody took a cell from them, and hand-overs fell to 3 per second on the whole site.

- A capacity that was measured without spare CPU now rises while the node has some, in proportion to it. That of a full link stays, because a node cannot measure its link's spare capacity.
- Only a node with spare CPU takes a cell of which it is not the first member. A better rank than the host's used to suffice, so cells drifted to the second member whatever its load.
- Long ping round trips count as congestion only together with a shared delay. They include both nodes' pauses, and go mostly to slow peers, so 15 to 45% of the healthy boards had them at any time.

A prototype of the first and third rule, with another measure of utilization, on 20 other VMs with 9% steal time: 4.8% late in the first 130 s against 16.7% without it, one run each.
It had 1,600 errors in 242 s against 48,000 in 130 s. It still moved about 170 cells a second, with thresholds of 0.6 and 0.8 and a growth of a sixteenth per pass. The code is more cautious.

## The cost of a move

At the company's density a cell has 0.2 messages a second. The "busiest" 128 cells of a pass had had one message each, and their moves cost the receivers
77 ms of CPU to save the sender 3 ms a second (computed from [0.6 ms per move](takeover-cost.md)). After one strip loss on 96 boards, 1,100 cells moved that way in 30 s.

| Option | Verdict |
| --- | --- |
| A minimum rate, as a decaying count | It would never relieve a slow board whose cells are all quiet. Not built. |
| A budget of moves per node | It limits the rate of useless moves, and still makes them. Not built. |
| **A cell leaves once it has had ten messages during the congestion** | As in the ski rental problem, moves then cost at most what staying has cost. A brief congestion moves only busy cells, and a lasting one moves any. |

The count outlasts gaps of 10 s in the congestion. A node that is dedicated to a hot cell still gives away every used cell, because their latency is the reason and not its CPU.
An invited successor now also loads the value before the host pauses. `briefly_slower_board_keeps_its_rarely_used_cells` fails with the mutation `ignore_move_cost`.

**The 450 takeovers without a fault in that run were not hand-overs,** as I had assumed. They came in bursts of 60 to 150 within one sample, with no degraded member.
That matches a board that stops for 400 to 600 ms, and loses the cells that get a request meanwhile. The run kept no logs, so the pauses are inferred.

On 96 boards, [the rule](takeover-cost.md#results) left 39 to 168 hand-overs in the 100 s after a strip loss, of 448 to 580.

With ten seeds, `slower_board_sheds_some_cells_before_it_is_congested` then failed twice. Once no cell had ten messages within 5 s, because the first 2 s pass before a board counts as slower.
The count now starts with about those 2 s. And once a cell returned, in the one pass in which both the board's utilization and the cell's rate were low by chance.
Spare CPU must now last for 1.5 s, as a congestion must. That test then passed with 20 seeds. The new test passed with 19, and moved one cell in the other. Neither change was run on boards.
