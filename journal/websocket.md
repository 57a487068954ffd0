# MQTT over WebSocket

## Problem

A web page cannot open a TCP connection. The MQTT reader buffers a packet only after it has seen the header and reserved memory, skips an oversized
publish without buffering it, and slows a client down by not reading. A WebSocket layer must keep all three.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Library | The message API of `tungstenite` or `tokio-websockets` | It returns whole messages. With a limit of one packet, 512 connections without a token could hold 33 MB that no budget covers. MQTT permits many packets in one frame, so any limit refuses a valid client. |
| | **`tungstenite`'s frame codec, without its default features** | It parses and formats the headers. About 100 lines here unmask the payload in the reader's own buffer, and apply the rules for fragments, pings and closing. It adds no other crate. |
| Port | A third one | One more setting, firewall rule and certificate name |
| | **The HTTP port** | hyper parses the handshake, and returns the listener's own socket |
| Task | A new one, as the binary protocol has | That protocol has its token before the upgrade. Here it follows, and a full node closes such a connection by cancelling its task. |
| | **The HTTP connection's** | |

The tests use paho 2.1 over `ws` and `wss`, MQTT.js 5.15 in Node.js, and single frames: one has 300 KB, with 50 publishes of which one is oversized.

## Measurements

`tests/regressions/benchmark_devices.py`: paho at QoS 1, five nodes on six cores, the debug profile, three alternating runs. The figure is the CPU time of the
node's main thread per publish, with its share of the replication.

| Value | TCP | WebSocket, unmasking bytes | WebSocket, unmasking words |
| --- | --- | --- | --- |
| 10 bytes | 78 to 84 µs; 94 to 106 beside the last column | 91 to 96 µs | 109 to 112 µs |
| 30 KB | 477 to 529 µs; 457 to 682 | 1,018 to 1,038 µs | 887 to 1,050 µs |

I expected the unmasking to explain the cost of a large publish, and it explains a fifth at most. The rest was not profiled.
