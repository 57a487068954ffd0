# MQTT for devices that hold no tokens or sequence numbers

Stock firmware publishes bare values to fixed topics, reconnects by itself, and obeys whatever
arrives. The cells' guarantees had to reach it without changes to the firmware.

## Decisions

**Codec.** `rmqtt-codec` has one publish type for both versions and detects the version, so one
module translates 3.1.1 into MQTT 5 and the rest is written once. Its cost is `regex` and `chrono` in
the build. `mqtt-proto` and `mqttbytes` have fewer dependencies; only their manifests were compared.

**Order, fencing and refusals** are in [mqtt-sessions.md](mqtt-sessions.md). The checks and timings below
are those of 0.2.0, which had one call in flight per connection and cell (273 to 354 messages/s, against
1,019 without order), and committed a cursor to a system cell before each delivery.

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
