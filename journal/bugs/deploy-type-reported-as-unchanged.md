# Python and TypeScript reported a committed deployment as having no effect

## Status

Fixed.

## Found by

An independent model tester of the clients.

## Symptom

With one broken link, `deploy_type` raised `UnavailableError`, and the type was deployed.

## Cause

Only messages used the dispatcher's record of an attempt with an unknown outcome.

## Fix

Every request other than `GET` uses it, and raises `OutcomeUnknownError` without a message.

## Cost

None.

## Test

`test_unanswered_deployment_has_an_unknown_outcome`, and its TypeScript counterpart.
