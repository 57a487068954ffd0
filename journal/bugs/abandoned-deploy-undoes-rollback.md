# An abandoned attempt of `deploy` undid a later rollback

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

`deploy` succeeded through a second node while the first was cut off. After `deployment rollback` and the heal, the
first attempt committed, and the site ran the bad code again.

## Cause

The client left an attempt when a probe of its node timed out, after 5 s, although the attempt had a deadline of 15
s. It also moved on at once after a reset connection, which the node need not have seen.

## Fix

The probe is removed. After an unanswered `PUT` or `DELETE` without a message ID, the next attempt waits until a
second after the deadline of that one.

## Cost

If its node crashes or pauses during the request, a command takes 6 s with the default timeout, and at most 16 s.
The deadline counts from the node's receipt, so a node that reads the request only after a pause relies on seeing
the closed connection.

## Test

`repeats_a_write_within_its_timeout_but_after_the_deadline_of_its_first_attempt` in `crates/client/tests/retries`.
