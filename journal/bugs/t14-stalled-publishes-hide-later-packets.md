# Stalled publishes blocked another cell's OFF and the will

## Status

Fixed.

## Found by

An independent model tester of MQTT.

## Symptom

A gateway with 1,000 publishes for a cell without a majority got 64 values of a healthy cell, and then no OFF. A
silent one kept its connection, so its will did not run.

## Cause

The node stopped reading at the first publish for which it had no room. The client's acknowledgements, and the
absence of further packets, were behind it.

## Fix

After 1 s without progress the connection reads on, and holds up to 1 MiB of publishes. If that is full, no publish
has started for 12 s, and deliveries or a will depend on the stream, it discards further publishes without an
acknowledgement. It disconnects once the earlier ones are done, so that the client resends in order.

A TCP timeout would not find a silent client whose kernel still answers. An immediate disconnection would repeat for
the whole outage, and run the will each time.

## Cost

Beyond the held publishes, an event waits for up to 12 s, and a client that does not resend loses unacknowledged
publishes. `route drops` lists them.

## Test

`test_delivers_events_while_publishes_wait_for_another_cell` and
`test_runs_the_will_of_a_silent_client_whose_publishes_wait` in `tests/regressions/test_mqtt_publish_faults.py`.
