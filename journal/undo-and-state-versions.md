# Undo, and the version of a cell's state

## Problem

A backup could only fill an empty swarm, so one bad recipe could not be undone. And deployment numbers differ between swarms: one
migration hook that compared them gave 1,800 at one site and 1,800,000 at another.

## What `restore --cell` writes

| Option | Verdict |
| --- | --- |
| The whole value, in a new generation | Rejected. A retry of a later message would run again, the backup's sends would repeat, and a pending `stop` would be lost. |
| Delete, then import | Rejected. It is two writes, and a handler can run on the empty state between them. |
| Only the keys of the state that differ, with a message ID | Built. |

The restored state may need the migration hook, which runs when the state's deployment is earlier than the current one. So the write also sets that number:

| The backup's state was written by | Stored number |
| --- | --- |
| The module that is current, by its hash | The current one. No hook runs, as after a full restore. |
| Another module with an earlier number | That number |
| Another module with the current number or a later one, which only another swarm can have | A reserved number, which the hook sees as 0 |

Running the hook whenever the versions differ was rejected. The engine would need each module's version before it batches runs, and types without a version would not be migrated.

## When the stored version falls

Code of version 1 is deployed again after version 2 has converted liters to milliliters.

| Rule | Fault |
| --- | --- |
| Every write stores the code's version | The state still has milliliters, and the next upgrade multiplies them again. |
| The version never falls | A hook that converts back runs at each further deployment, and the next upgrade does not convert. |
| It falls only if the hook has changed the state | Built first, and [replaced](canaries.md#a-falling-stateversion): the next upgrade did not convert what the earlier code had written. |

## Variables of `apply`

They are replaced in the parsed strings, so a value cannot add a key. An unused variable and a context without a table are errors, because a typing error would otherwise give a site the default time zone.
