# The Rust client reported a node that had answered as unreachable

## Status

Fixed.

## Found by

The project's own test run.

## Symptom

`fault_12_write_survives_replacement_of_all_replicas_with_crashes` failed once under load: one request to a node
that had just started had no response.

## Cause

A new node refuses the upgrade to the binary protocol with `unavailable` until it has joined the swarm. The client passed that
error only to the requests that were already queued. A thread that was preempted between its choice of the connection and
its request got `Unreachable` instead. The same race could turn `unauthorized` into `Unreachable`.

The failure did not recur in 25 runs under load. With a delay of 20 ms at that point, 3 of 3 runs failed with this symptom,
and none of 3 with the fix.

## Fix

A closed connection keeps the node's refusal, and returns it to later requests.

## Cost

None.

## Test

`request_after_a_refused_upgrade_gets_the_error_of_the_node` in `crates/client/src/pipeline.rs`.
