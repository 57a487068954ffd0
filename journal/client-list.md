# Listing devices

## Problem

A trial of 0.5.0 could not ask which devices are offline, remove a retired one, or replace a sensor: the new one's sequence
started again, and its publishes were acknowledged and ignored. A session record had only hashes of the token and the client ID, and a clean
session's record was deleted a minute after its connection. A site has 12,000 devices, and a publish must cost no write.

## Options

Only the chosen ones were built. The others were rejected by the arithmetic given here.

| Question | Option | Verdict |
| --- | --- | --- |
| Where is the last contact of a connected client? | Written to the record every minute | 200 commits a second on a site, for a figure that is still a minute old |
| | **In its node's memory** | One relaxed store per packet. A page asks each live node. |
| Where is that of an offline client? | In its last node's memory or file | Lost with the board, which is when it is needed |
| | Keep the record of a clean session for 30 days | Each sweep would read and settle all of them, and the rules for epochs and expiry would change |
| | **Two further keys in the record's cell** | They join the two writes that open and close the record. The name is a key of its own, so that the sweep of a failed node's clients stores a time without a read. |
| Is a client connected? | The record says so | It lacks the connections of an outage, and can be five minutes late for their end |
| | **A node says so** | The record then only explains the others: `lost` if its node answers without it, `unknown` if that node is silent |
| Order of pages | By client ID | Each page would read all 64 cells |
| | **By cell, then key** | A page reads 16 cells and 64 KiB of each at most. The clients sort. |
| Bound | By age alone | A tool with a random ID for each run fills the cell |
| | **512 ended clients per cell, shared equally among tokens, and 30 days of swarm time** | Calendar time would drop all at the step from 1970 |

**Deletion** writes an owner that no connection has, with a later epoch, as a clean start does. So it needs no new rule for the previous
connection, the zones' copies, the cells' consumers or a delayed will. Removing the record outright would let a zone's copy resume the session.

**The reset** is an operation with a message ID, because a repeated one would discard the new sensor's sequences. Each route deduplicates under its own
hash of the sender's name, so the node passes one ID per route. An automatic reset at sequence 0 was rejected: a late resend of the first message would run twice.

**The alerts** needed new counters. The series of `mqtt_publishes_total{outcome}` appear at their first drop, which `increase` does not count.
`promtool test rules` (Prometheus 2.42) showed each of the seven new rules silent before a step of its metric, and firing after it. CI checks only that their metrics exist.

## Measurements

`tests/regressions/benchmark_devices.py`: 12 nodes on six cores of one machine, the debug profile, 12,000 clients of which 240 are offline, three runs each.
In the limited columns, all nodes and the command share one `tbf` of 10 Mbit/s, in both directions together, without loss. The limit there is about 1.3 s for the
1.6 MB of contacts and reports, and 1.8 s more for the JSON of a whole list.

| Seconds | No limit | First version, limited | Deletion without surveys, 5 s per report | **Reports at live priority** |
| --- | --- | --- | --- | --- |
| `client list` | 0.15 to 0.22 | 7.7 to 11.5, once incomplete | 8.7 to 11.1 | 3.9 to 4.0 |
| `client list --offline` | 0.09 to 0.11 | 6.0 to 6.3 | 6.1 to 6.4 | 1.6 to 1.7 |
| `client delete ID` | 0.06 | 4.8 to 4.9 | 1.0 to 1.1 | 1.1 to 1.2 |

My guess was that the scans dominated. The deletion without surveys showed that they take 1 s, and that the other 5 s were the nodes' reports at background priority.
The listings did not raise the node's peak memory by more than 1 MiB. Not measured: 300 nodes, boards' CPUs, and the effect of a listing on a loaded site.
A publish now pays one subtraction, one store and one test of its token's flag; that was not compared with the earlier build.

## Open

- A session of 0.5.0 is listed only once its client has connected to this release, because its record has no name.
- A client that comes and goes while its record has no majority leaves no contact. The file of local wills could carry one.
- The periodic removal of excess contacts runs every five minutes, so only its selection is tested.
