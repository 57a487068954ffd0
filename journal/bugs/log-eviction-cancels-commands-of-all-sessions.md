# A full delivery log cancelled the commands of every session

## Status

Fixed.

## Found by

An independent model tester of the fixes.

## Symptom

After a burst to 100 devices in a record outage, absent devices lost their queued dose.

## Cause

Evicting an unrecorded delivery raised the floor of all clients.

## Fix

It raises only the floor of that client's other connections.

## Cost

None.

## Test

`delivery_log_eviction_affects_only_the_other_connections_of_its_client` in the scripted suite.
