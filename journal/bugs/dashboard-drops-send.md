# The dashboard silently dropped a Send during another message

## Status

Fixed.

## Found by

An independent model tester of the operator's tools.

## Symptom

`stop` was submitted while `start` was pending. It was never sent, and the page showed the reply of `start` below
it.

## Cause

The form ignored a submission while a message was in progress.

## Fix

The page names the message that it did not send, at once and beside the earlier reply. A queue was rejected: it
would turn an impatient second click into a second dose.

## Cost

None.

## Test

`a Send during another message is reported as not sent` in `crates/server/dashboard/tests/dashboard.test.js`.
