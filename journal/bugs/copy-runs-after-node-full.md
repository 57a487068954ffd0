# A copy of a message runs after `node_full`

## Status

Fixed: the status no longer denies an effect.

## Found by

The authors.

## Symptom

A client repeats an unanswered call through another node, and gets 507. If a node has memory for the cell by the time the first
attempt arrives, that attempt takes effect.

## Cause

The outcome of a message is stored in its cell, which `node_full` refuses to create.

## Fix

A request with a message ID gets `node_full` with the status 503, which means an unknown outcome. A node cannot tell a first attempt
from one whose predecessor is still in transit. A request without an ID has no other attempt, and keeps 507.

Storing each refusal, in a cell or in the directory, was rejected: it takes memory without limit on a swarm that has none, and
would refuse the retry of an MQTT publish for ever. The code `unavailable` would hide the cause.

## Cost

A raw HTTP client that sends message IDs must read the error code to recognize a full node. The client libraries read only the code, and
report an unknown outcome if an earlier attempt was unanswered.

## Test

`test_node_full_leaves_the_outcome_of_a_message_with_an_id_unknown` in `tests/regressions/test_creation.py`.
