# Floating addresses

## Problem

A cell fails over in about a second, but a relay knows one broker address. If that board lost power during a dose, the cell stopped on time and the relay stayed on.
The relay must have its command within 5 s plus its own reconnect delay, with a goal of 2 s, and its firmware cannot change.

Four things must happen: another node notices, takes the address, the idle relay notices, and the old board stops answering. The rejected options below were reasoned about, not built, unless they have a figure.

## Noticing the failure

| Option | Why not |
| --- | --- |
| Gossip's liveness alone | Its delay grows with the swarm, and a false suspicion would disconnect devices. |
| A lease in a cell for each address | An address would depend on that cell's failover, and each renewal is a write. Nothing needs a single holder. |
| Broadcast heartbeats, as in VRRP | 300 addresses at 5 a second are 1,500 broadcasts a second on the devices' LAN. |
| **The next nodes of the ranking probe the holder** | Chosen. It uses the authenticated transport, and costs under 20 probes a second per address (a test asserts that with 60 nodes). |

The standbys extend down the ranking until one is outside the holder's power domain and rack. With a fixed two, a strip of 12 would take the holder and both standbys for one in 144 of its addresses.
Nodes further down probe slowly, so the pool is served even if most nodes lack the capabilities. Gossip did not have to change.

A node that is cut off sees every predecessor fail, and would announce all addresses. So it first probes up to 32 live members, and needs the share of answers that implies a majority.
A holder also probes one random member every 300 ms, because the first node of a ranking has no predecessor to miss.

## Making an idle relay notice

A subscriber sends nothing until its keep-alive, by default after 60 s. The new holder sends it an ACK with sequence number 0; the client answers with its real numbers, and the kernel resets the unknown connection.
Samba's CTDB calls this a tickle ACK. With an nftables rule that drops these segments at the client, the LAN test fails at its first fault, with no command after 6 s. With them it takes 1.8 s.

The standby needs the list of connections beforehand. Sending all of it with each probe would be 24 KB five times a second for 2,000 devices (computed). A reply therefore carries only the connections opened since the last.
Closed ones are never reported: tickling them is harmless, and the copy starts again when they outnumber the open ones.

## Silencing the old board

| Option | Why not |
| --- | --- |
| Cleanup at exit, or `ExecStopPost` | Misses a paused or hung process |
| The address on a TUN device that dies with the process | Also misses a pause, and needs `/dev/net/tun` |
| **A lifetime of 2 s, renewed every 400 ms** | Chosen. The address was gone 2.0 to 2.1 s after SIGKILL or SIGSTOP. |

## What failed

The first LAN test passed power loss and both cuts, and failed on the fault that seemed easiest. After SIGKILL the kernel closes the sockets with a FIN, without TLS's `close_notify`, and `mosquitto_sub` exited instead of reconnecting.
TLS sockets now linger for 0 s, so a dying process resets them, and every orderly close sends `close_notify`.

A node that stopped closed its connections and released its addresses at once. A device that reconnected before the standby's next probe was refused, and ESPHome or Tasmota then wait 5 or 10 s.
A leaving node now answers probes as if it held nothing, and releases an address when a standby's probe lists it. This needs no new message.

The test of a cut-off zone failed once before its fault: `mosquitto_sub` exited without a first command. The logs show that one board acquired the address 3 s after its start, and the preferred board 103 ms later.
The handover presumably reset the client's handshake; 12 further runs did not repeat it. That test and those of the pool and of a restore now connect only when the preferred board is the sole holder.

## Result

With 30 boards, a relay has its command 1.74 to 2.00 s after a power loss or a cut, of which 1 s is its own reconnect delay. Three earlier runs, before the MQTT server was rewritten, gave 1.75 to 2.06 s.
[The manual](../docs/floating-addresses.md#measured-delay) has the table and the conditions. Nearly all of the rest is the probe timeout of 700 ms and the probe interval of 200 ms.
A shorter timeout would turn short stalls of a loaded board into disconnections; how often 700 ms does so under load is not measured.
