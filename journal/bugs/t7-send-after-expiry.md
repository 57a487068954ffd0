# A send took effect after its expiry

## Status

Partly fixed. Both reported cases are fixed. A commit that is in progress when the majority is lost can still end late.

## Found by

An independent model tester of cells.

## Symptom

A send with an expiry of 1 s ran after 7 s behind other cells' timers. Another committed after 20 s, when its destination's
majority returned.

## Cause

The expiry was checked only before the run entered the engine's queue. A host without a majority also ran and proposed
the send, and a proposal commits whenever the majority returns.

## Fix

The expiry is checked again when the outcome is applied. Before that, the host holds the outcome until a majority has
synced a version that was proposed after the send arrived. Sends that had arrived share that commit for 100 ms. A first version
used a confirmation round, which followers answer even while their disks stall.

No fix exists for the rest. A new host that finds the send's version at one replica cannot tell whether a majority had
accepted it in time and the source was told. It must keep the version. A second phase has the same problem with its own commit.

A host that outlives the outage could propose an undo, but it resigns when it has no majority, and its successor cannot.

Giving the run's events the send's remaining lifetime was rejected: a dose of 15 s would end after the 1 s of its command.

## Cost

A send with an expiry takes one more commit, during which its destination runs nothing else. A send whose run takes
longer than its expiry now always expires.

## Test

In `scripted/sends.rs`: `send_that_expires_during_its_run_has_no_effect`, `send_with_an_expiry_is_not_proposed_without_a_majority`,
`send_with_an_expiry_is_not_proposed_while_the_disks_of_a_majority_stall` and `known_issue_send_commits_late_if_the_majority_is_lost_during_its_commit`.
