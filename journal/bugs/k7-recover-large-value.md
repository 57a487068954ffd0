# K7: `recover` failed for a value above 3 MiB

## Status

Fixed.

## Found by

It was a documented limit.

## Symptom

The cell, and every cell in a later directory shard, could not be recovered.

## Cause

The value was the reply of one peer call, whose limit is 3 MiB.

## Fix

It is fetched in chunks of 2 MiB, each with the digest of the whole. The installation of a directory cell carries only
the entries that its copy lacks. A member's survey of one directory shard is still one reply.

## Cost

The holder encodes the value once per chunk.

## Test

`recovers_a_value_above_the_size_limit_of_a_peer_call` in `crates/cellswarm/tests/http_api/recovery.rs`.
