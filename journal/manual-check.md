# An independent check of the manual

A model that had written neither the manual nor the code compared the two, and then followed the guides as a new controls engineer would.
It used the profile-guided builds of 8c976ad7 and b37f41a7, with 7 to 12 nodes on loopback.

## Method

| Check | Result |
| --- | --- |
| Each link and anchor of the README, the manual and the journal | All exist. |
| Each identifier, path, test and mutation in backticks, against the words of the source | All exist, apart from the examples' own names. |
| Each documented command line, against `--help` of its command; each command and flag, against the manual | No wrong flag. Two flags and two subcommands were added. Six flags of `bench`, and `call --restart`, are only in `--help`. |
| Routes, against `/openapi.json`; headers, error codes, `doctor`'s codes, settings, metrics and alerts, against the source and `/metrics` | Only `?zone=` was missing from the API's page. About 30 internal counters are described only by `/metrics`. |
| The known issues' tests, against the expected failures | One test had no row. |
| The stated limits, against a list of the crates' numeric constants | No difference, but the growth of the value cache was missing. Limits that are computed, or literals inside functions, were not compared. |
| By hand: the README's doser, the tutorial, `demo`, the example room, paging, history, sinks, queries, canaries, migrations, parked timers, tokens, replacing a sensor, persistent and shared subscriptions, a room with the other zone paused, and a swarm with TLS through `init`, `restore`, `key rotate`, `reboot` and `recover` | See below. |

Not run: the Rust and TypeScript examples, packages, upgrades, floating addresses, WebSocket and the dashboard. Their suites cover them.

## What was wrong or missing

| Finding | Change |
| --- | --- |
| The example test of `cells.md` failed for that page's doser, whose "off" has a fallback. | Corrected. `test_documented_cells.py` runs it, and failed before. |
| After `restore --cell` from a backup taken during a dose, or `timer cancel` of its `stop`, the documented doser refuses every dose: its flag stays, and its timer is gone. | Both pages say so. Calling `stop` clears the flag. |
| No page had the rules for names, the minimum size of a room beside its steps, or the zone among a card's labels. | Added. |
| The exceptions to "once" lacked `client reset-sequence`. | Added. |
| `testing.md` described an expected failure that had been fixed. | Removed. |
| `call --all` prints a replica ID as `host`, and `call` a node's name. | Documented; the command still differs. |
| `dev` does not resume while the directory of a decommissioned node exists. | Documented. |
| What a board's failure, a partition or a blackout does was spread over ten pages. | One table in `guarantees.md`. |

## Length

The manual did not get shorter: it grew by about 1%. A comparison of all its sentences by their shared words found almost no repetition beyond the glossary's
definitions and the checklist's reasons. The rest is limits, formats and reasons that still hold.
So the pages for users lost their internals instead: the argument about full outboxes moved to `protocol.md`, and the exemption from parking to the end of its section.
