# A retried `token create` stored two tokens

## Status

Fixed.

## Found by

A lead of an independent model tester of the operator's tools.

## Symptom

After a retry that followed status 503, `token list` had two tokens of one name. An operator could revoke the unused one.

## Cause

The node generated a new secret for each attempt.

## Fix

The command generates the secrets, and sends their hashes to the idempotent import route. A program that repeats
`POST /v1/tokens` itself still creates another token, because the swarm cannot return a secret that it does not store.

## Cost

A restore logs one line for each token.

## Test

`test_retried_token_creation_stores_one_token` in `tests/regressions/test_operations.py`.
