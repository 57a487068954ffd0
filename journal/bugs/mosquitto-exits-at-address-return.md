# `mosquitto_sub` exited when a floating address returned to its node

## Status

Open.

## Found by

The project's own test run.

## Symptom

A node was stopped with SIGTERM and started again. When it took its address back, a `mosquitto_sub` over TLS exited
with "Protocol error", and so missed the next command. That happened in 1 of 20 runs.

## Cause

Not established. That client exits if a TLS connection [ends without `close_notify`](../floating-addresses.md).
Release 0.4.0 was not compared.

## Fix

Not attempted.

## Cost

None.

## Test

`idle_relays_get_their_command_after_their_board_fails` showed it, and is unchanged. No test shows it reliably.
