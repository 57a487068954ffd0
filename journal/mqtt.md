# MQTT for devices that hold no tokens or sequence numbers

Stock firmware publishes bare values to fixed topics, reconnects by itself, and obeys whatever
arrives. The cells' guarantees had to reach it without changes to the firmware.

## Decisions

**Codec.** `rmqtt-codec` has one publish type for both versions and detects the version, so one
module translates 3.1.1 into MQTT 5 and the rest is written once. Its cost is `regex` and `chrono` in
the build. `mqtt-proto` and `mqttbytes` have fewer dependencies; only their manifests were compared.

**Order.** The ingress retries each request by itself, so concurrent calls can overtake each other.
A connection therefore has one call in flight per cell. Without that rule one connection sent
1,019 instead of 273 to 354 messages/s to one cell, but a QoS 0 burst and a
rate-limited sensor were reordered, and the test without a majority failed. A device sends a few
messages a second, so order wins. Exposing the predecessor check of cell-to-cell sends would give both; it is not built.

**Fencing.** A connection writes its ID into one of 64 `$mqtt` system cells when it first subscribes
to a cell, and commits each cursor on the condition that the ID is still there. Doing so at CONNECT
would cost every one-shot publisher a replicated write, so only clients with a routed will do.
A cell per client would leave a register behind for each random client ID. A record is deleted when its
connection ends; if the node dies first and the client ID never returns, about 55 bytes stay.

A new connection does not resume from the stored cursor, and never reads it. Resuming would lose a
"pump off" that was committed but not written, and would replay old doses. The quorum read of the
current value is at least as new as any cursor. What protects the relay is that the commit is conditional.

**Refusals in 3.1.1.** That version can refuse a publish only by disconnecting. A handler's own error
is acknowledged, logged and counted instead, because a client that resends it would reconnect forever.

**Plain MQTT** is off beyond loopback because the password is a token. `--allow-plain-mqtt` is
separate from the HTTP flag, so that admitting sensors does not also admit clear-text HTTP.

## The checks can fail

Each fault was a temporary edit of the server.

| Fault | Result |
| --- | --- |
| A new connection replays stored events | `demo`: 7 violations, such as "row-5: dose 1 ran twice" |
| Message IDs are ignored | `demo`: 8 violations, such as "grow-bed/row-2 counted 174 readings, expected 173" |
| No cursor commit | `test_fences_the_connection_on_a_paused_node` fails |

## Timings

`tests/mqtt/benchmark.py`: five nodes on loopback, dev profile, one paho client, on an 8-core VM
shared with other builds at a load average of 54. These are rough: paths that were the same in
all three runs differ by up to four times. The ranges cover the runs in which the path was unmodified.

| Path | p50 | p99 |
| --- | --- | --- |
| HTTP call on a new connection | 3.4 to 6.2 ms | 16 to 20 ms |
| QoS 1 publish to PUBACK | 1.5 to 5.7 ms | 10 to 18 ms |
| QoS 2 publish to PUBCOMP | 4.4 to 6.7 ms | 17 to 19 ms |
| HTTP call of a script that emits | 7.3 to 9.1 ms | 18 to 24 ms |
| The same, until the subscriber has the event | 11.3 to 11.4 ms | 27 to 29 ms |

Without the cursor commit, the last row was 4.1 ms in one run, which the noise does not separate from the call alone.

| One connection to 64 cells | Messages/s |
| --- | --- |
| QoS 0 | 2,675 to 3,532 |
| QoS 1, with paho's window of 20 | 1,070 to 1,220 |
| QoS 2, likewise | 932 to 1,104 |

400 clear-text connections with one subscription each added 13 KiB each to their node's memory.

## What remains

- A relay on a partitioned node is safe from stale commands but not from late ones. Its node answers
  pings and waits 7 s, to outlast a failover. In the demo's partition a 1 s dose lasted up to 3.8 s;
  through kills and the pause, up to 1.4 s. Only a maximum on-time in the firmware bounds this.
- A subscription to a cell that does not exist polls the directory twice a second. A route such as
  `cmnd/{name}/POWER` causes that for Tasmota's group topics; `cmnd/pump-{name}/POWER` does not.
- The tests replay ESPHome's and Tasmota's topics through paho. No real firmware or Node-RED was run.
