# `mosquitto_sub` exits if a reset precedes its acknowledgement

## Status

Open. It is a defect of libmosquitto 2.0.11, which a server can make rarer but cannot prevent.

## Found by

The project's own test run.

## Symptom

A node was stopped with SIGTERM. A `mosquitto_sub` over TLS printed a command, exited with "Protocol error", and so
missed the next one. That happened in 1 of 20 runs. It was first blamed on the address's return, 3 s later.

## Cause

The old holder sent the command a few milliseconds before the standby took the address. The reset reached the client
before it wrote its PUBACK. libmosquitto reports a failed TLS write as `EPROTO`, and `mosquitto_loop_forever` does
not reconnect after that. paho's write failed in the same run, and it reconnected. With the client paused between
the command and the handover, it exits in 11 of 11 runs.

## Fix

None was built. A killed process ends its connections either with a reset, which can follow any PUBLISH, or with a
bare FIN, after which [this client always exits](../floating-addresses.md). An orderly close at a handover does not
help: the new holder's kernel resets the connection at the client's next segment. Holding back commands before a
handover would delay an OFF for every client, and would leave the same race for the client's own publishes.

## Cost

None.

## Test

`known_issue_mosquitto_exits_if_a_reset_precedes_its_acknowledgement`.
`idle_relays_get_their_command_after_their_board_fails` restarts the client in this one case.
