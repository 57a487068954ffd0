# The caveats and contradictions of 0.4.0

A review of the manual of 0.4.0 listed 57 caveats that weaken a promise, and 20 contradictions. This entry sorts them.
The sorting comes from reading; only the entries under [bugs](bugs) have tests.

## Caveats

A *limit* is one that no system with these assumptions avoids. A *feature* is missing, and the manual says so.

| Number | Caveat | Kind | State |
| --- | --- | --- | --- |
| C1 | A dropped sync that no peer observed | Bug, then limit | T1 and K1 narrow it to evidence that is unreachable or under a second old |
| C2 | Lying nodes, bit flips in memory | Feature | |
| C3, C22 | MQTT acknowledges a dropped publish | Bug; limit of 3.1.1 | K9 |
| C4 | `recover` may discard writes | Limit | |
| C5 | Values above 3 MiB; cells without any copy | Bug; limit | K7 |
| C6 | No downgrade; a new wire format needs a full restart | Feature | |
| C7 | The upgrade removes values | Bug | K5 |
| C8 | Backups lack sessions and encryption | Feature | K34 |
| C9 | `apply` removes what its section lacks | Intended | |
| C10 | No atomicity across cells | Feature | |
| C11 | A copied card without a hardware ID | Limit | |
| C12 | A restored swarm beside its source | Limit | |
| C13 | Previous code after a missed deployment | Bug | K20 |
| C14 | Sessions without their record | Bug | K15 |
| C15 | Time goes back | Bug | K16 |
| C16 | A read of the time can raise the version | The cost of K16's fix | |
| C17, C23 | A message without an ID, or with a new one, runs again | Limit | |
| C18, C19 | paho and bridges repeat messages | Limit | K13, K14 |
| C20, C21 | A cell forgets old senders and replies | Limit of bounded space | K17 |
| C24, C46 | A stale "on", a parked `stop` | Bug | K18 |
| C25 | Abandoned QoS 2 commands | Bug; limit of 3.1.1 | K4 |
| C26 | Patterns get earlier commands | Bug | K10 |
| C27 | `overloaded` without a majority | Bug | K39 |
| C28 | MQTT waits instead of failing | Limit: MQTT has no "retry later" | |
| C29, C30 | Unknown outcomes, and sends that wait | Limit | |
| C31 | `status` omits lost cells | Bug | K19 |
| C32, C35 | Slow failovers with many cells | Bug | K36 |
| C33 | Slow heals | Bug | K35 |
| C34 | Failover needs a connected majority | Limit | |
| C36 | Devices of a failed board | Limit | |
| C37 | Few connections after a blackout | Bug | K42 |
| C38, C39 | Wrong labels; failures during a reboot | Limit | |
| C40 | Data moves after the grace period | Intended | |
| C41 | The hot cell's backlog | Bug | K37 |
| C42, C43 | 1,000 boards; goodput under overload | Bug | K47, K38 |
| C44 | Memory | Bug | K27 |
| C45 | No real hardware | Untested | K46 |
| C47, C51 | Late timers and early expiry after unmeasured outages | Limit | |
| C48 | Forced operations lose timers | Intended | |
| C49 | A timer commits without its send | Bug | K6 |
| C50 | No delivery to a disconnected device | Limit | |
| C52 | Commands beyond a cell's store | Limit of bounded space | |
| C53, C54 | Clocks that agree on a wrong date; an operator's step back | Limit | |
| C55 | Unchecked parts of payloads | Feature | T29 |
| C56 | A node runs without MQTT if the default port is taken | Bug in a default | `doctor` reports it, and the node holds no floating address |
| C57 | A card gives full control; tokens reach far | Feature; limit | K34 |

## Contradictions

| Number | Stronger statement | State |
| --- | --- | --- |
| X1, X2, X3 | 5 s under any load, after any heal, and for a hot cell | Known issues K35 to K37 |
| X4 | QoS 2 is enough for "once" | Not possible in a clean session; the README now says so. K13. |
| X5 | `unavailable` without a majority | K39 for HTTP and the binary protocol. MQTT waits. |
| X6, X7 | The error classes state the effect | K17 |
| X8 | A retry within 10 s gets its reply | Limit of bounded space: it holds within the API's size limits |
| X9 | Time never goes back | K16. An operator can still set it back. |
| X10 | Calendar time is right or unverified | Limit, as C53 |
| X11, X12 | Only timers and failover depend on clocks | Known issues K10 and K15 |
| X13 | A read needs no write | Not kept: X9 needs that write |
| X14 | A failed timer is retried | K18 |
| X15 | A run commits whole or not at all | K6 |
| X16 | A copied directory stops voting | Limit, as C11 |
| X17 | Disks open whole | K5 |
| X18 | The `deploy` scope | The security page now names the removal of a type; it needs a type without cells or routes |
| X19 | Event deliveries are never refused | A slow reader is disconnected, and resumes; not changed |
| X20 | The doser's "off" has a fallback | Both examples have it |
