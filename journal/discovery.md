# Discovery, node names and address changes

## Problem

An operator writes one image to 300 cards, and DHCP assigns the addresses. A node needed a name and a join
address, and detected its own address once. A node that started before its lease advertised 127.0.0.1 until
its next restart. After a replaced router renumbered the site, every stored address would have been wrong.

## Finding peers

Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| DNS names in `--join` | It exists, and is the answer for routed networks. A site without DNS cannot use it. |
| mDNS | Standard tools can browse it. But every node answers a query, records are not authenticated, and it adds a DNS parser and cache to a 64 MiB node. |
| **A broadcast with an HMAC of the address** | About 40 bytes and 100 lines. Another site's nodes cost one HMAC each. It works in one IPv4 subnet only. |

A beacon only triggers the existing join, so it needs no timestamp, which boards without a clock could not check.
It has its own port: the node's port is shared by three sockets, of which two are never read, and each would queue a copy of every broadcast.

If every node answered every beacon, 300 boards would start 89,700 handshakes a second. Instead, a node answers one
random sender per round, and of a connected group about two nodes send and two answer.

The first plan was to send only while a node is alone or misses a member. Before `init`, however, a group cannot know
that anyone is missing. A model of the rounds (300 nodes that start together, no loss, instant merging, 100 seeds):

| Nodes send | Runs that end in one group | Rounds | Join attempts |
| --- | --- | --- | --- |
| While alone | 23 | 1 | 300 |
| **Also until `init`** | 100 | median 2, at most 3 | at most 314 |

## Address changes

The node polls `getifaddrs` every second, which is simpler than a netlink subscription and no slower than failure
detection. A new address is a new revision of the node's own record, so gossip needed no new message.

Five processes in network namespaces on a bridge; dev profile, on an 8-core VM saturated by other builds. The time runs until every node
lists every new address and eight cells have answered (`cargo test --test installation -- --ignored --nocapture`, as root).

| Change | Seconds, in three runs |
| --- | --- |
| One address | 1.0, 1.7, 0.6 |
| All, to another subnet | 4.0, 2.0, 2.9 |
| Each board takes another's address | 56.1, 5.2, 2.6 |
| All, across a restart | 1.8, 2.3, 1.8 |

In the first run, the neighbors' ARP entries still named each address's previous board. The later runs remove those
entries, as a DHCP client's ARP announcement would. Without announcements, expect up to a minute.
Real processes have not run discovery with more than six nodes.

## Names and duplicated cards

`/etc/machine-id` is part of the image, and the DMI UUID is readable only by root, so the name comes from the device
tree's serial number or a built-in Ethernet port. The same ID reveals a duplicated card: a block copy keeps the file birth times that
reveal other copies. USB and Wi-Fi adapters are excluded, because plugging one in could otherwise stop a healthy node.

Shipping `copied_data = "retire"` would make every duplicate start. But if the IDs of all boards changed at once, for example with a
firmware update, every replica would retire together. So only a copy without a genesis record, which has never voted, retires by itself.

## The package

It does not restart the node on an upgrade, unlike most Debian services: a parallel `apt install` would restart every majority at once.
`READY=1` does not wait for `/readyz`, which is false until `init` and in a partition; systemd would restart such a node for nothing.

The [operator trial](operator-trial.md) ran the unit under systemd. `systemd-analyze security` (version 252) rates its exposure 1.4. A trace of three
loopback nodes with Wasm and script cells showed 66 distinct system calls, all within the unit's filter, and no writable executable mapping.
Under qemu-user, unoptimized arm64 and armhf nodes hosted 2 and 11 of 30 cells, with the same replicas as in an x86-64 swarm.

The tests found two bugs at their first run: `allow_plain_mqtt` was refused in a config file, and `--discovery-port` was parsed but not applied.
