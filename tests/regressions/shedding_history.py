"""Checks both directions of persistent sessions while a node sheds their connections.

Each publish makes its cell emit a numbered dose to all devices of that cell. Unlike in
device_history.py, a report excuses no missing dose.

pytest collects this file only if `scripts/test-regressions` gets its path.
`CELLSWARM_TEST_SEED` and `CELLSWARM_TEST_ROUNDS` select the faults.
"""

import collections
import contextlib
import itertools
import json
import random
import socket
import time
from dataclasses import dataclass, field

import pytest
from device_history import ROUND_COUNT, SEED, read_packet, start_threads
from raw_client import (
    CONNACK,
    CONNECT,
    DISCONNECT,
    PUBACK,
    PUBCOMP,
    PUBLISH,
    PUBREC,
    PUBREL,
    SUBACK,
    SUBSCRIBE,
    RawClient,
    encode_packet,
    encode_strings,
)
from room_history import run_board_fault
from support import wait_until
from test_rooms import select_zone
from test_shedding import MIN_CONNECTION_AGE_SECONDS, RECONNECT_TIMEOUT_SECONDS, flood_with_pings

CELLS = [f"bed-{index}" for index in range(6)]
MEAN_PUBLISH_INTERVAL_SECONDS = 3
MAX_UNACKNOWLEDGED_COUNT = 4
# A round sheds one of 20 connections.
IDLE_CONNECTION_COUNT = 200
ROUND_SECONDS = 10
SOURCE = """
export const readOnly = ["read"];
const append = (cell, key, item) => cell.state.put(key, [...(cell.state.get(key) ?? []), item]);
export default {
  record(cell, [sender, number]) {
    const doseCount = (cell.state.get("doseCount") ?? 0) + 1;
    append(cell, sender, number);
    cell.state.put("doseCount", doseCount);
    cell.emit("dose", doseCount, { retain: false });
  },
  recordWill: (cell, sender) => append(cell, "wills", sender),
  read: (cell, key) => cell.state.get(key) ?? null,
};
"""


@dataclass
class Device:
    client_id: str
    cell: str
    level: int
    qos: int
    acts_at_release: bool
    publish_qos: int
    has_message_ids: bool
    # Pairs of a dose's number and the number of its connection.
    executions: list = field(default_factory=list)
    held_doses: dict = field(default_factory=dict)
    publish_count: int = 0
    # By number, which is also the packet ID: true once the publish has its PUBREC.
    open_publishes: dict = field(default_factory=dict)
    connection_count: int = 0
    is_subscribed: bool = False
    errors: list = field(default_factory=list)

    def encode_publish(self, number, is_duplicate):
        topic = f"in/{self.cell}" + f"/{self.client_id}/{number}" * self.has_message_ids
        body = encode_strings(topic) + number.to_bytes(2, "big") + b"\0" * (self.level == 5)
        first_byte = PUBLISH | is_duplicate << 3 | self.publish_qos << 1
        return encode_packet(first_byte, body + json.dumps([self.client_id, number]).encode())

    def start_publish(self):
        if len(self.open_publishes) >= MAX_UNACKNOWLEDGED_COUNT:
            return b""
        self.publish_count += 1
        self.open_publishes[self.publish_count] = False
        return self.encode_publish(self.publish_count, False)

    def encode_resends(self):
        return b"".join(
            encode_packet(PUBREL, number.to_bytes(2, "big"))
            if is_received
            else self.encode_publish(number, True)
            for number, is_received in self.open_publishes.items()
        )

    def encode_connect(self, token):
        properties, will_properties = (b"\5\x11\0\1\0\0", b"\0") if self.level == 5 else (b"", b"")
        header = encode_strings("MQTT") + bytes([self.level, 0xC4, 0, 0]) + properties
        will = will_properties + encode_strings(f"will/{self.cell}", json.dumps(self.client_id))
        payload = encode_strings(self.client_id) + will + encode_strings("", token)
        return encode_packet(CONNECT, header + payload)

    def handle_packet(self, first_byte, body):
        """Returns the answer."""
        number = int.from_bytes(body[:2], "big")
        if first_byte in (PUBACK, PUBREC) and body[2:3] >= b"\x80":
            self.errors.append(f"refused: {self.client_id} {body}")
        if first_byte == SUBACK:
            self.is_subscribed = True
        elif first_byte in (PUBACK, PUBCOMP):
            del self.open_publishes[number]
        elif first_byte == PUBREC:
            self.open_publishes[number] = True
            return encode_packet(PUBREL, body[:2])
        elif first_byte == PUBREL:
            if (dose := self.held_doses.pop(body[:2], None)) and self.acts_at_release:
                self.executions.append((dose, self.connection_count))
            return encode_packet(PUBCOMP, body[:2])
        elif first_byte & 0xF0 == PUBLISH:
            qos, packet_id, rest = first_byte >> 1 & 3, body[number + 2 :][:2], body[number + 4 :]
            dose = int(rest[1 + rest[0] :] if self.level == 5 else rest)
            if qos == 1 or not (self.acts_at_release or packet_id in self.held_doses):
                self.executions.append((dose, self.connection_count))
            if qos == 2:
                self.held_doses.setdefault(packet_id, dose)
            return encode_packet(PUBACK if qos == 1 else PUBREC, packet_id)
        return b""


class Driver:
    def __init__(self, room):
        self.room, self.is_running, self.is_publishing, self.has_faults = room, True, False, False

    def run_device(self, device):
        generator, node_index = random.Random(f"{SEED} {device.client_id}"), 0
        while self.is_running:
            address = "127.0.0.1", self.room.get_port(node_index)
            with contextlib.suppress(OSError), socket.create_connection(address, 5) as connection:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.run_connection(device, connection, generator)
            time.sleep(generator.choice([0, 0, 0.3, 2]))
            node_index = generator.randrange(len(self.room.nodes))

    def run_connection(self, device, connection, generator):
        buffer, poll_seconds = bytearray(), 0.2
        connection.sendall(device.encode_connect(self.room.token))
        first_byte, body = read_packet(connection, buffer)
        if first_byte != CONNACK or body[1]:
            return
        device.connection_count += 1
        if device.is_subscribed and not body[0]:
            device.errors.append(f"lost session: {device.client_id}")
        if not device.is_subscribed:
            topic_filter = encode_strings(f"out/{device.cell}/dose") + bytes([device.qos])
            header = b"\xff\xff" + b"\0" * (device.level == 5)
            connection.sendall(encode_packet(SUBSCRIBE, header + topic_filter))
        connection.sendall(device.encode_resends())
        connection.settimeout(poll_seconds)
        publish_time = 0
        while self.is_running:
            if self.is_publishing and publish_time <= time.monotonic():
                if publish_time:
                    connection.sendall(device.start_publish())
                delay_seconds = generator.expovariate(1 / MEAN_PUBLISH_INTERVAL_SECONDS)
                publish_time = time.monotonic() + delay_seconds
            try:
                first_byte, body = read_packet(connection, buffer)
            except TimeoutError:
                continue
            except ConnectionError:
                first_byte = DISCONNECT
            if first_byte == DISCONNECT:
                # These publishes cross the node's close.
                for _ in range(generator.choice([0, 1, 2]) * self.is_publishing):
                    connection.sendall(device.start_publish())
                return
            # A first connection must get old enough to be shed.
            draw = generator.random() if self.has_faults and device.connection_count > 1 else 1
            answer = device.handle_packet(first_byte, body) if draw > 0.005 else b""
            if draw < 0.01:
                return
            connection.sendall(answer)


def list_violations(device, dose_count, recorded_numbers, may_repeat):
    """With `may_repeat`, a later connection may repeat the last dose before it."""
    previous_dose, previous_connection = 0, 0
    for dose, connection in device.executions:
        if dose < previous_dose:
            yield f"reordered: {device.client_id} dose {dose} after {previous_dose}"
        elif dose == previous_dose and not (may_repeat and connection > previous_connection):
            yield f"repeated: {device.client_id} dose {dose}"
        previous_dose, previous_connection = dose, connection
    if missing := set(range(1, dose_count + 1)) - {dose for dose, _ in device.executions}:
        yield f"lost: {device.client_id} doses {sorted(missing)}"
    if recorded_numbers != list(range(1, device.publish_count + 1)):
        yield f"publishes: {device.client_id} {recorded_numbers} of {device.publish_count}"
    yield from device.errors


@pytest.mark.parametrize(
    ("executions", "recorded_numbers", "may_repeat", "expected"),
    [
        ([(1, 1), (1, 2), (2, 2)], [1, 2], True, []),
        ([(1, 1), (1, 2), (2, 2)], [1, 2], False, ["repeated"]),
        ([(1, 1), (1, 1), (2, 2)], [1, 2], True, ["repeated"]),
        ([(1, 1), (2, 1), (1, 2)], [1, 2], True, ["reordered"]),
        ([(2, 1)], [1, 2], True, ["lost"]),
        *(([(1, 1), (2, 1)], wrong, True, ["publishes"]) for wrong in [[1], [2, 1], [1, 1, 2]]),
    ],
)
def test_checker_finds_each_violation(executions, recorded_numbers, may_repeat, expected):
    device = Device("a", "b", 4, 1, False, 1, False, executions, publish_count=2)
    violations = list_violations(device, 2, recorded_numbers, may_repeat)
    assert [violation.split(":")[0] for violation in violations] == expected


def create_devices(case):
    """Only a fault can repeat a publish at QoS 1, and one at QoS 2 waits in a cut-off room."""
    kinds = itertools.product(CELLS, [4, 5], [(1, False), (2, False), (2, True)])
    for index, (cell, level, (qos, acts_at_release)) in enumerate(kinds):
        publish_qos = 1 if case == "room" else qos
        has_message_ids = case != "healthy" and publish_qos == 1
        client_id = f"device-{index}"
        yield Device(client_id, cell, level, qos, acts_at_release, publish_qos, has_message_ids)


def count_shed_connections(swarm):
    logs = swarm.directory.glob("*.log")
    return sum(path.read_text().count("shedding an MQTT connection") for path in logs)


def run_faults(swarm, room, case):
    """Spares the first node, which sheds the connections."""
    generator, others = random.Random(SEED), select_zone(room, room.nodes[0]["zone"])
    others.nodes = others.nodes[1:]
    with swarm.isolate_nodes(room.nodes) if case == "room" else contextlib.nullcontext():
        for _ in range(ROUND_COUNT):
            if case != "healthy":
                run_board_fault(swarm, others, generator, [1, 2, 3])
            time.sleep(ROUND_SECONDS)


@pytest.mark.parametrize("case", ["healthy", "site", "room"])
def test_shed_devices_lose_and_repeat_nothing(start_swarm, case):
    def read_state(cell, key):
        return room.call_method(f"doser/{cell}", "read", key)

    def has_last_dose(device):
        return [dose for dose, _ in device.executions[-1:]] == [dose_counts[device.cell]]

    node_count, zone_count = (15, 3) if case == "room" else (7, 0)
    swarm = start_swarm("--log-format=json", node_count=node_count, zone_count=zone_count)
    room, devices = select_zone(swarm, swarm.nodes[0]["zone"]), list(create_devices(case))
    swarm.deploy_source("doser", SOURCE)
    if case == "room":
        swarm.run_command(f"placement add beds --cell doser/bed-* --zone {room.nodes[0]['zone']}")
    for route in [
        "plain --topic in/{id} --method record",
        "numbered --topic in/{id}/{sender}/{sequence} --method record",
        "will --topic will/{id} --method recordWill",
        "dose --topic out/{id}/dose --event dose",
    ]:
        swarm.run_command(f"route add {route} --cell doser/{{id}}")
    for cell in CELLS:
        room.call_method(f"doser/{cell}", "recordWill", "creator")
    driver = Driver(room)
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, driver, "is_running", False)
        start_threads(driver.run_device, devices)
        for _ in range(IDLE_CONNECTION_COUNT + 1):
            client = RawClient(room.get_port(0))
            stack.callback(client.close_socket)
            client.open_session(swarm.token, "", is_clean=True)
        wait_until(lambda: all(device.is_subscribed for device in devices))
        driver.is_publishing, driver.has_faults = True, case != "healthy"
        time.sleep(MIN_CONNECTION_AGE_SECONDS - 2 * ROUND_SECONDS)
        with flood_with_pings(client):
            # A node sheds nothing while it is cut off, or just after a member has returned.
            time.sleep(2 * ROUND_SECONDS)
            wait_until(lambda: count_shed_connections(swarm))
            run_faults(swarm, room, case)
        driver.is_publishing = driver.has_faults = False
        time.sleep(RECONNECT_TIMEOUT_SECONDS + ROUND_SECONDS if case == "healthy" else 1)
        wait_until(lambda: not any(device.open_publishes for device in devices))
        dose_counts = {cell: read_state(cell, "doseCount") for cell in CELLS}
        # The checker reports a missing dose.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: all(map(has_last_dose, devices)))
        wills = [name for cell in CELLS for name in read_state(cell, "wills")[1:]]
    violations, counts = [], collections.Counter()
    for device in devices:
        recorded_numbers = read_state(device.cell, device.client_id) or []
        may_repeat = device.qos == 1 and case != "healthy"
        violations += list_violations(
            device, dose_counts[device.cell], recorded_numbers, may_repeat
        )
        doses = [dose for dose, _ in device.executions]
        counts[f"executions at level {device.level} and QoS {device.qos}"] += len(doses)
        counts[f"repetitions at QoS {device.qos}"] += len(doses) - len(set(doses))
        counts.update(publishes=device.publish_count, connections=device.connection_count)
    shed_count = count_shed_connections(swarm)
    print(f"seed {SEED}: {shed_count} shed, {len(wills)} wills, {dict(counts)}")
    assert not violations, "\n".join(violations[:40])
    assert case != "healthy" or not wills
