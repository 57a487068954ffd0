# Shedding devices

## Problem

In [two hours with reboots](company.md#two-hours-with-reboots), the boards' shares of the device traffic ended at 0.28 to 1.59 times the mean. Nothing moved a device to a board that had returned.

The testbed's devices know every board's own address, and choose a random live one after a failure. That is not the documented set-up with one floating address per device, in which
the devices return with their address. It is like the other documented one, a DNS name that lists all addresses, except that those of the testbed choose only among the boards that their thread has used lately.
So a lost board's 30 devices go to about four boards, and **a board without devices gets none** until others stop answering. No documented set-up behaves so, and shedding cannot refill a board in it.
The load key `use_all_addresses` now models DNS. [The runs](reboots.md) have both models.

## Options

| Option | Verdict |
| --- | --- |
| Move cells away from a board with many devices | The host balancer already does so once the board is congested. Each move is an election and a load. |
| Refuse connections at a full board | It delays devices during a failover, when they most need a board, and refills no empty one. Not built. |
| Name another board in DISCONNECT | MQTT 3.1.1 cannot, and stock firmware ignores the property. Not built. |
| **Close a few idle connections, and let each device choose again** | Chosen. [The manual](../docs/mqtt.md#load-shedding) has the rules. |

## When a board is short of CPU

The first version shed while the event loop's utilization was above 0.4. On 12 boards with 50 and 10 devices in turn, it shed nothing in 240 s. Under a quota of a quarter of a core,
that utilization is 0.10 at 40% of the quota, and jumps to 0.3 to 0.9 only in a failover. Shedding at that time adds work when there is least room.
So a node now remembers a shortage for an hour, and compares itself with 12 random peers once a minute.

The same run showed that devices cost less than we thought: 50 devices took 90 ms of CPU a second, and 10 took 66.

## Devices that reach only some boards

The first version took the mean over all peers. With the testbed's old devices, every board that had some was then above it, and passed them to the others that had some.
A pause that grows while a node's connections do not fall stopped that in a model. But a pausing node collected the others' devices, 67 against a mean of 30, so it was not committed.
The mean now omits the peers without devices.

A board that has never been short of CPU sheds nothing. In a profile-guided run on a fast VM, one such board kept 75 devices at 42% of its quota, without late messages.

## What a planned disconnect can lose

- **A command,** if the session is not persistent. No node can know that a script will never emit one. Shedding only persistent sessions would exclude stock relays, which receive values and lose nothing.
  A node therefore keeps a 64-bit mask of the types from which it has seen a command, on any connection or among a cell's waiting ones. The first command that it would ever see of a type can still fall into a reconnection.
- **A publish on the wire.** MQTT has no handshake for a server's close. The node closes only its own side, and reads on for 3 s. It runs QoS 0, which no client resends, and not QoS 1 or 2, which a client resends.
  A client that discards unacknowledged publishes at a clean start, as the testbed's does, sees an error for one of those.
- **A client that does not return,** and a bridge's retained messages. An [independent check](device-check.md#faults) found both.
- **A will.** The protocol requires it after any close without the client's DISCONNECT. It waits 30 s, as it does when a node stops, and the next connection discards it.
