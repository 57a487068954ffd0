# A copy of a message runs after `node_full`

## Status

Open.

## Found by

The authors.

## Symptom

A client repeats an unanswered call through another node, and gets 507. If a node has memory for the cell by the time the first
attempt arrives, that attempt takes effect.

## Cause

The outcome of a message is stored in its cell, which `node_full` refuses to create.

## Fix

None keeps the other guarantees. Storing each refusal, in a cell or in the directory, takes memory without limit on a swarm that has none, and
would refuse the retry of an MQTT publish for ever. Answering `unavailable` would hide the cause. The status speaks for its own
attempt, and the client libraries report an unknown outcome if an earlier one was unanswered.

## Cost

None.

## Test

`known_issue_copy_of_a_message_runs_after_node_full` in `scripted/memory.rs`.
