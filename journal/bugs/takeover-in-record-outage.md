# A client's old connection stayed open while its record was unavailable

## Status

Fixed, unless the two nodes cannot reach each other.

## Found by

The authors, while fixing the lost takeover notifications.

## Symptom

Both connections of a client were served until the record returned.

## Cause

Only the record named the previous node.

## Fix

A node announces each connection that it accepts without the record to all live nodes, in batches. They close the
client's connections with a lower epoch, and discard their wills.

## Cost

Up to 200 calls a second from each node that accepts such connections.

## Test

`test_closes_the_previous_connection_while_the_record_is_unavailable` in
`tests/regressions/test_mqtt_connection_faults.py`.
