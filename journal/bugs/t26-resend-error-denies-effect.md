# T26: the error of a resend denied that the message had run

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

A call was applied and its reply lost. The documented resend then raised a plain `UnavailableError`, which means no
effect.

## Cause

The Python and TypeScript clients started each send with no history. All three clients also assumed that a caller's
own ID had never been sent by another process.

## Fix

The message in an `OutcomeUnknownError` carries a mark, and stays unknown until the cell reports a stored outcome.
For a caller's own ID, a timeout or `overloaded` is always an unknown outcome.

## Cost

`send_message` no longer raises `OverloadedError`. A permanent refusal of an unmarked message, such as
`unknown_type`, still speaks only for that send: treating it as unknown would make a retry loop spin on a typing
error.

## Test

`test_outcome_stays_unknown_until_the_cell_settles_it` in `clients/python/tests/test_client.py`, its twin in
`clients/typescript/tests/client.test.js`, and
`does_not_deny_the_effect_of_an_id_that_another_process_may_have_sent` in `crates/client/tests/retries`.
