"""Checks that the publishes of paho clients take effect once and in order while hosts fail.

Each client alternates between two cells, so its PUBACKs pass each other, and the cells have enough
senders for a sender log.

pytest collects this file only if `scripts/test-regressions` gets its path.
`CELLSWARM_TEST_SEED` and `CELLSWARM_TEST_ROUNDS` select the faults.
"""

import contextlib
import json
import os
import random
import socket
import threading
import time

import dev_cluster
import paho.mqtt.client as mqtt
import pytest
import support
from device_history import ROUND_COUNT, SEED
from support import pause_nodes, wait_until

CELLS = ["left", "right"]
CLIENT_COUNT = 100
PERIOD_SECONDS = 0.3
MAX_UNACKNOWLEDGED_COUNT = 20
SOURCE = """
export const readOnly = ["read"];
export default {
  record(cell, [sender, number]) {
    const last = cell.state.get(sender) ?? 0;
    if (number !== last + 1) {
      cell.state.put("violation", `${sender}: ${number} after ${last}`);
    }
    cell.state.put(sender, number);
  },
  read: (cell, keys) => keys.map((key) => cell.state.get(key) ?? null),
};
"""


class Publisher:
    def __init__(self, swarm, index, uses_message_ids):
        self.name, self.uses_message_ids = f"probe-{index}", uses_message_ids
        self.round_count = self.connection_count = self.passing_count = 0
        self.acknowledged_ids = []
        is_version_5 = index % 2 == 1
        self.client = mqtt.Client(
            mqtt.CallbackAPIVersion.VERSION2,
            self.name,
            protocol=mqtt.MQTTv5 if is_version_5 else mqtt.MQTTv311,
        )
        self.client.username_pw_set("probe", swarm.token)
        self.client.reconnect_delay_set(1, 1)
        self.client.on_connect = self.record_connection
        self.client.on_publish = self.record_acknowledgement
        self.client.connect("127.0.0.1", swarm.get_port(index % len(swarm.nodes)))
        self.client.loop_start()

    def record_connection(self, *_):
        self.connection_count += 1

    def record_acknowledgement(self, _client, _data, packet_id, *_):
        self.passing_count += self.acknowledged_ids[-1:] > [packet_id]
        self.acknowledged_ids.append(packet_id)

    def count_unacknowledged(self):
        return self.round_count * len(CELLS) - len(self.acknowledged_ids)

    def publish_round(self):
        # paho can send a new publish between its CONNECT and its resends.
        is_full = self.count_unacknowledged() + len(CELLS) > MAX_UNACKNOWLEDGED_COUNT
        if is_full or not self.client.is_connected():
            return
        self.round_count += 1
        for index, cell in enumerate(CELLS):
            sequence = self.round_count * len(CELLS) + index
            topic = f"id/{cell}/{self.name}/{sequence}" if self.uses_message_ids else f"raw/{cell}"
            self.client.publish(topic, json.dumps([self.name, self.round_count]), qos=1)

    def break_connection(self):
        """The node still gets the publishes that were written, and paho resends them."""
        with contextlib.suppress(AttributeError, OSError):
            self.client.socket().shutdown(socket.SHUT_RD)


def run_fault(swarm, generator):
    nodes = swarm.list_replicas(f"probe/{generator.choice(CELLS)}")[: generator.choice([1, 1, 3])]
    kind, duration = generator.choice(["kill", "pause", "isolate"]), generator.choice([0.5, 2, 6])
    print(f"{kind} {[node['name'] for node in nodes]} for {duration} s")
    if kind == "kill":
        swarm.kill_nodes(nodes)
        time.sleep(duration)
        swarm.restart_nodes(nodes)
    else:
        with pause_nodes(nodes) if kind == "pause" else swarm.isolate_nodes(nodes):
            time.sleep(duration)


@pytest.mark.parametrize("case", ["faults", "upgrade", "without_ids"])
def test_publishes_take_effect_once_and_in_order(start_swarm, monkeypatch, case):
    """Without message IDs, a resend runs again, which shows that the check can fail."""

    def publish_rounds():
        order_generator, order = random.Random(SEED), list(publishers)
        while not is_stopped.wait(PERIOD_SECONDS):
            order_generator.shuffle(order)
            for publisher in order:
                publisher.publish_round()
            time.sleep(0.002)
            for publisher in order[-2:]:
                publisher.break_connection()

    if case == "upgrade":
        for module in [dev_cluster, support]:
            monkeypatch.setattr(module, "BINARY", os.environ["CELLSWARM_0_5_0_BINARY"])
    swarm, generator, is_stopped = start_swarm(node_count=7), random.Random(SEED), threading.Event()
    swarm.deploy_source("probe", SOURCE)
    for name, topic in [("id", "id/{id}/{sender}/{sequence}"), ("raw", "raw/{id}")]:
        swarm.run_command(f"route add {name} --topic {topic} --cell probe/{{id}} --method record")
    publishers = [Publisher(swarm, index, case != "without_ids") for index in range(CLIENT_COUNT)]
    thread = threading.Thread(target=publish_rounds, daemon=True)
    thread.start()
    time.sleep(5)
    if case == "upgrade":
        swarm.kill_nodes(swarm.nodes)
        monkeypatch.undo()
        for node in swarm.nodes:
            node["command"][0] = dev_cluster.BINARY
        swarm.restart_nodes(swarm.nodes)
        swarm.start_upgrade()
        wait_until(lambda: swarm.send_request("GET", "/readyz")[0] == 200)
    for _ in range(ROUND_COUNT):
        run_fault(swarm, generator)
        time.sleep(5)
    is_stopped.set()
    thread.join()
    wait_until(lambda: not any(publisher.count_unacknowledged() for publisher in publishers))
    for publisher in publishers:
        publisher.client.disconnect()
    expected = [None, *(publisher.round_count for publisher in publishers)]
    print(
        f"seed {SEED}: {sum(expected[1:]) * len(CELLS)} publishes, "
        f"{sum(publisher.connection_count for publisher in publishers)} connections, "
        f"{sum(publisher.passing_count for publisher in publishers)} PUBACKs out of order"
    )
    keys = ["violation", *(publisher.name for publisher in publishers)]
    results = [swarm.call_method(f"probe/{cell}", "read", keys) for cell in CELLS]
    if case == "without_ids":
        assert any(violation for violation, *_ in results)
    else:
        assert results == [expected] * len(CELLS)
