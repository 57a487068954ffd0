# A node under memory pressure refused its operator

## Status

Fixed.

## Found by

A review of the first fix of [K27](k27-memory-above-budget.md).

## Symptom

A node with 500 devices and exhausted memory answered every new HTTP connection with 429, even one with an `admin`
token, and probes.

## Cause

The reduced limit on connections applied before their token was known.

## Fix

A connection that only pressure refuses now gets one request. It is served if it needs no token, or has an `admin`
token. At most 32 connections of operators are admitted in that way, within the usual limits.

## Cost

None measured. A flood of connections can still occupy the 64 slots for refusals, and further connections are then
closed unread.

## Test

`exhausted_node_admits_connections_with_an_admin_token` (floods).
