# The order of PUBACKs

## Problem

A device publishes to several cells, and each PUBACK waited for up to 1 s behind an earlier one. In the 29,525 traces of a full-size run of target B, 1.29% of the messages
were late before the strip loss and 3.68% after it. Only 0.56% and 1.63% had not been complete at their ingress after 245 ms.

We had assumed that MQTT requires that order. It does so only of a client, and of a server towards its subscribers (MQTT-4.6.0-2 and -6 of version 3.1.1).

But one library expects it. espMqttClient compares a PUBACK with its oldest publish only, and ignores any other. It then ignores all later ones too, and resends those publishes on the same
connection after each timeout. The node took them for [copies that had crossed their PUBACK](mqtt-publishers.md), and answered none. So any publish that took 1 s, as in a failover, stalled such a client for good.
That was found by reading its source; the test imitates it.

## Options

| Option | Verdict |
| --- | --- |
| Send each PUBACK at once | By reasoning: a third of them would be out of order, and fewer would share a TCP segment. |
| Send an early PUBACK again in order | By reasoning: a client may take the second for that of a new publish with the same packet ID. |
| Let any PUBACK pass a publish after 150 ms | By reasoning: if the connection then ends, the client resends only the older publish, which takes effect after the newer one of the same cell. |
| **Let PUBACKs for other cells pass it** | Chosen. QoS 2 keeps the second, because only QoS 1 was measured to gain. |

The node remembers the first PUBACK of a connection that was out of order. If that publish is resent 5 s or more later, while the connection is not throttled, the client has ignored it.
It then gets a PUBACK for each resend, and none out of order again. A client that reuses that packet ID first is never treated so.

[late-messages.md](late-messages.md) has the gain. [A later check](once-in-order-check.md) extended this to QoS 2, which that library matches in the same way.
