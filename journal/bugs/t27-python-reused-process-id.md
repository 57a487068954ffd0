# T27: a forked Python worker reused its ancestor's message IDs

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

A worker that got the process ID of an exited ancestor had its message acknowledged and dropped.

## Cause

Idle senders were keyed by the process ID alone.

## Fix

The key includes the fork depth, which `os.register_at_fork` raises. The version cache lost its lock, which a child
could have inherited while it was held.

## Cost

A full version cache (100,000 cells) is cleared instead of evicting one entry.

## Test

`test_forked_process_with_the_id_of_an_ancestor_uses_its_own_message_ids` in `clients/python/tests/test_client.py`.
