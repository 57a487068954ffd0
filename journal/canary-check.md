# Check of canaries, modules and queries

A model that did not write them read the manual and the code, and then tested on real processes of the debug build.

## Wrong answers

| Finding | Evidence | Result |
| --- | --- | --- |
| A query missed cells that moved to another zone while it ran. The new members were scanned before the move, and the old ones after it. | With the requests to the old zone delayed, 5 of 8 cells were missing from a complete result. | Fixed |
| `restore --cell` put state of a later `stateVersion` under earlier code, as at a site that lacks the canary. | Code that stores liters got 3,000 milliliters. | Fixed: a `conflict` without `--force` |
| `is_complete` [trusts the current placement](bugs/query-trusts-current-placement.md). | 4 of 4 cells were missing from a complete result. | Open |

### Cells that move during a query

| Option | Verdict |
| --- | --- |
| A node that has removed a replica since the request counts as absent | Most results would be incomplete during each rebalancing. |
| Scan twice | It doubles every query, and a second move defeats it. |
| Report the tombstones | They have no name and no time, and never expire. |
| **A log of the last 1,024 removals on each node** | A report gains the age of the last one. Only if that is within the query does the second round list them. |

The ingress compares each age with its own elapsed time, so no two clocks are compared. A node whose log is shorter than
the query, after a start or an overflow, counts as absent. The time of a query during a move of a whole site was not measured.

## Promises that held

| Promise | Test |
| --- | --- |
| Modules that 0.5.0 has left are deleted, and its retained ones can be rolled back to. Its backup restores over a canary. | `test_modules_and_backups_of_0_5_0` |
| State is converted once through a canary from `apply` with a variable, a backup, two `restore --cell` and a conversion back. Nodes are killed meanwhile, and each dose runs once. `export` has both formats. | `test_state_is_converted_once_through_a_canary_and_restores_under_load` |

The fence between a deployment and the deletion of its module, and the renumbering of a restore, were read without a finding.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_upgrade_converts_a_write_after_a_rollback` | Stricter |
| `state_is_converted_once_on_every_site`, and the upgrade tests on two builds | The same assertions |
| `reuses_a_number_only_for_the_current_module` | The same numbers |
| `heals_a_partition_that_outlasts_every_timeout` | Weaker: it still passed without the addresses of deleted members. `heals_a_partition_whose_sides_have_deleted_each_other` now fails without them. |

## Not tested

`recover` during a canary, the removal of a type that is undone during a deletion, and an overflow of the removal log on real processes.
