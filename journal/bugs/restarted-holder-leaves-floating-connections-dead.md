# Idle devices stayed on dead connections after their holder restarted without a majority

## Status

Fixed while a standby keeps running. If all standbys restart too, no node knows the connections.

## Found by

An independent model tester of MQTT.

## Symptom

The holder and most other nodes lost power, and the holder returned first. An idle relay got its command only after
its keep-alive, 45 s later.

## Cause

The restarted holder's first probe reply cleared the standby's copy of the old connections, before any node could
take the address.

## Fix

The standby keeps those connections, and tickles them once the address has any holder.

## Cost

A crash and restart tickles them twice.

## Test

`tickles_the_connections_of_a_holder_that_restarts_while_no_majority_exists`.
