# K17: first attempts were reported as duplicates, and error classes misstated the effect

## Status

Fixed in the clients, the command line and the dashboard. A raw HTTP or binary caller with its own ID can still see
`Cell-Duplicate` on a first attempt.

## Found by

A review of the documents.

## Symptom

In a failover a new message came back as a duplicate. `already_applied` was described as a change of state, and
`call --all` counted it as a success, although the handler may have failed. Rust's `Rejected` included
`sequence_expired` for an ID that another process may have sent.

## Cause

A node retransmits a request itself, and the cell cannot tell that copy from a client's retry.

## Fix

A client knows how often it has sent an ID that it assigned, and reports a duplicate only after a second attempt.
`call --all` reports `already_applied` as an error and does not send a new message. Rust reports `sequence_expired`
for an explicit ID as an unknown outcome.

The header keeps its meaning, which is true: this is a stored outcome. Telling whose copy created it would need the
ingress's request number in every stored reply.

## Cost

A `call --all` whose outcome one cell has forgotten never ends with status 0.

## Test

`reports_a_duplicate_only_after_a_second_attempt` in `crates/client/tests/retries`,
`test_first_attempt_of_a_new_message_is_no_duplicate` in `clients/python/tests/test_client.py`, and
`an_outcome_that_is_no_longer_stored_is_neither_success_nor_refusal` in `all_cells.rs`.
