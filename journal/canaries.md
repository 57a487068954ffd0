# Canaries, unused modules, and a falling `stateVersion`

## Problem

New code reached all 3,000 beds at once. A second type had no state, and dispatch inside one module switched off the payload checks.
The options below were compared by reasoning; only the chosen ones were built.

## Which cells run a canary

| Option | Verdict |
| --- | --- |
| A mark in each selected cell | It needs a write to every cell, misses later cells, and the ingress could not check a method without reading the cell. |
| A selector that may shrink, and cells that stay by their stored number | The ingress would check a cell that stayed against the wrong methods and read-only flags. |
| **A selector that only grows, also across a replacement** | The name decides. The stored number, which a cell already had, only protects against a node with an outdated selector. |

The engine used to run its latest installed code. It now runs exactly the number that its catalog selects, because a node that
has fetched only the canary would otherwise put any cell into it for good. Nothing is added to a request or to a cell's value, except one
number in each stored error.

## The rollback

| Option | Verdict |
| --- | --- |
| An ordinary deployment of the earlier module | Its hook would run in the 99% that the canary never touched. |
| Untouched cells keep their number, and the others get a new one | After the second canary, three numbers are live, and one more after each. |
| Skip the hook whenever the module hash is equal | A cell stores no hash, and a full rollback promises to run the hook. |
| **A new number for all, with a list of equivalent earlier numbers** | One live deployment again. The list is capped at 100; beyond that a cell runs the hook. |

A restore moves all numbers from the stable one on by the same amount. Mapping only the two current ones would let the state of a replaced
canary collide with the new number of the stable deployment.

## Deleting modules

A lease in the catalog would cost each deployment a second announced commit, and would miss what earlier releases have left.
A grace period alone fails for a deployment that waits for a majority. So nodes find unused chunks among their own replicas,
and a stamp in the chunk and a count in the catalog fence them; `modules/collection.rs` has the argument.

- The first version removed every inactive module from the nodes' files. A rollback during a partition then failed, because the
  module's cell had no majority; an existing test found that. The previous module of each type now stays.
- A removal of a type is undone if a cell appears meanwhile. A log showed chunks deleted before their removal had returned, so that
  undo could have restored deployments without modules. The catalog now pins them until the removal is final.
- Random timing did not hit the race. `stores_a_module_again…` holds a deployment at its second chunk until the first is deleted.
  It passed 10 of 10 runs, and failed without the check of the count.

A deleted chunk leaves a dormant replica, like any deleted cell.

## A falling `stateVersion`

After a rollback without a hook, earlier code wrote 5 liters under version 2, and the next upgrade read 5 milliliters.

| Option | Verdict |
| --- | --- |
| Convert only the keys that the earlier code has written | Wrong for a renamed key, and for an object of which it changed one field. |
| Fail each run on a later version | No wrong answer, but a rollback would fail `stop` timers. |
| **Refuse the deployment, and go back with a higher version and a hook** | The first wrong answer comes when the earlier code *reads* 2,000 as liters, so only this prevents it. |

With `--force` the operator states that the earlier code can use the state. Its first change then stores its version.
If that statement is false, keys that it did not write are converted twice. No rule can tell which format those keys have, so this stays a known issue, with
the test `converted_twice`.

## Open

- The cost for a type without a canary, one atomic increment and a few comparisons in each run, was not measured.
- No test undoes the removal of a type during a deletion, or runs `recover` during a canary.
- A canary that raises `stateVersion` is not undone by one command. That needs a hook in the later module that converts back.
- `errors --deployment` filters in the command line, so it reads every failing cell of the type.
- `apply` does not order a canary by its sends, and does not count it in the catalog's size together with the other changes.
- The dashboard offers the canary's methods for every cell of its type.
