"""Records what devices execute while nodes fail, and checks it against docs/mqtt.md.

pytest collects this file only if `scripts/test-regressions` gets its path.
`CELLSWARM_TEST_SEED` and `CELLSWARM_TEST_ROUNDS` select the faults.
"""

import collections
import contextlib
import itertools
import json
import math
import os
import random
import socket
import threading
import time
from dataclasses import dataclass, field, replace

import dev_cluster
import pytest
import support
from raw_client import (
    CONNACK,
    CONNECT,
    PUBACK,
    PUBCOMP,
    PUBLISH,
    PUBREC,
    PUBREL,
    SUBACK,
    SUBSCRIBE,
    encode_packet,
    encode_strings,
)
from support import ONE_SHOT, pause_nodes

SEED = int(os.environ.get("CELLSWARM_TEST_SEED", "1"))
ROUND_COUNT = int(os.environ.get("CELLSWARM_TEST_ROUNDS", "6"))
CELLS = [f"bed-{index}" for index in range(4)]
DELETED_CELL = CELLS[0]
UNSUBSCRIBE = 0xA2
# The route of `feed` and the filter of `rinse` come and go, so only `dose` must arrive.
COMMAND_NAMES = ["dose", "dose", "dose", "feed", "rinse"]
# The threads of two members record their packets in any order within this time.
MEMBER_SKEW_SECONDS = 2


@dataclass
class Execution:
    cell: str
    name: str
    number: int
    time: float
    connection_number: int
    is_retained: bool = False


@dataclass
class Device:
    level: int
    qos: int
    is_persistent: bool
    is_wildcard: bool
    group: str = ""
    acts_at_release: bool = False
    client_id: str = ""
    executions: list = field(default_factory=list)
    held: dict = field(default_factory=dict)
    connection_number: int = 0
    is_subscribed: bool = False
    lost_session_count: int = 0
    # For each SUBSCRIBE of `rinse`: its connection, and the times of SUBACK and of the UNSUBSCRIBE.
    filter_spans: list = field(default_factory=list)

    def list_filters(self, names):
        prefix = f"$share/{self.group}/" if self.group else ""
        cells = ["+"] if self.is_wildcard else CELLS
        return [f"{prefix}out/{cell}/{name}" for cell in cells for name in names]


def read_packet(connection, buffer):
    while True:
        length, shift = 0, 0
        for index, byte in enumerate(buffer[1:5], 2):
            length, shift = length + (byte % 128 << shift), shift + 7
            if byte < 128:
                if len(buffer) < index + length:
                    break
                packet = buffer[0], bytes(buffer[index : index + length])
                del buffer[: index + length]
                return packet
        if not (data := connection.recv(65536)):
            raise ConnectionError("the node has closed the connection")
        buffer += data


class Recorder:
    def __init__(self, swarm):
        self.swarm, self.is_running, self.has_faults = swarm, True, False
        self.answer_rate, self.start_times = 1, {}
        self.emitted = {cell: [] for cell in CELLS}

    def run_device(self, device):
        generator = random.Random(f"{SEED} {device.client_id}")
        while self.is_running:
            address = "127.0.0.1", self.swarm.get_port(generator.randrange(len(self.swarm.nodes)))
            with contextlib.suppress(OSError), socket.create_connection(address, 5) as connection:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.run_connection(device, connection, generator)
            time.sleep(generator.choice([0.02, 0.02, 0.3, 2]))

    def run_connection(self, device, connection, generator):
        buffer, no_properties = bytearray(), b"\0" * (device.level == 5)

        def send_filters(first_byte, names, packet_id=b"\0\1"):
            options = bytes([device.qos] * (first_byte == SUBSCRIBE))
            filters = b"".join(
                encode_strings(text) + options for text in device.list_filters(names)
            )
            connection.sendall(encode_packet(first_byte, packet_id + no_properties + filters))

        expiry = b"\5\x11\0\1\0\0" if device.is_persistent else b"\0"
        header = encode_strings("MQTT") + bytes(
            [device.level, 0xC2 - 2 * device.is_persistent, 0, 0]
        )
        credentials = encode_strings(device.client_id, "", self.swarm.token)
        connection.sendall(
            encode_packet(CONNECT, header + expiry * (device.level == 5) + credentials)
        )
        first_byte, body = read_packet(connection, buffer)
        if first_byte != CONNACK or body[1]:
            return
        device.connection_number += 1
        if not body[0]:
            device.held.clear()
            device.lost_session_count += device.is_persistent and device.is_subscribed
        if not (body[0] and device.is_subscribed) or generator.random() < 0.5:
            send_filters(SUBSCRIBE, ["#"] if device.group else ["dose", "feed", "level"])
        connection.settimeout(0.5)
        while self.is_running:
            if self.has_faults and not device.group and generator.random() < 0.02:
                if generator.random() < 0.5:
                    device.filter_spans.append([device.connection_number, math.inf, math.inf])
                    send_filters(
                        SUBSCRIBE, ["rinse"], (len(device.filter_spans) + 1).to_bytes(2, "big")
                    )
                else:
                    for span in device.filter_spans:
                        span[2] = min(span[2], time.monotonic())
                    send_filters(UNSUBSCRIBE, ["rinse"])
            try:
                first_byte, body = read_packet(connection, buffer)
            except TimeoutError:
                first_byte = 0
            # The connection ends before the packet is read, or before its answer is sent.
            draw = generator.random() if self.has_faults else 1
            answer = self.handle_packet(device, first_byte, body) if draw > 0.006 else b""
            if draw < 0.012:
                return
            if answer and generator.random() > self.answer_rate:
                while self.answer_rate < 1:
                    time.sleep(0.1)
                return
            connection.sendall(answer)

    def handle_packet(self, device, first_byte, body):
        def execute_message(message):
            now = time.monotonic()
            device.executions.append(
                replace(message, time=now, connection_number=device.connection_number)
            )

        if first_byte == SUBACK and body[:2] == b"\0\1":
            device.is_subscribed = True
        elif first_byte == SUBACK:
            device.filter_spans[int.from_bytes(body[:2], "big") - 2][1] = time.monotonic()
        elif first_byte == PUBREL:
            if (message := device.held.pop(body[:2], None)) and device.acts_at_release:
                execute_message(message)
            return encode_packet(PUBCOMP, body[:2])
        elif first_byte & 0xF0 == PUBLISH:
            qos, topic_end = first_byte >> 1 & 3, 2 + int.from_bytes(body[:2], "big")
            _, cell, name = body[2:topic_end].decode().split("/")
            packet_id = body[topic_end : topic_end + 2 * bool(qos)]
            payload = body[topic_end + len(packet_id) :]
            number = int(payload[1 + payload[0] :] if device.level == 5 else payload)
            message = Execution(cell, name, number, 0, 0, bool(first_byte & 1))
            if qos < 2 or not (device.acts_at_release or packet_id in device.held):
                execute_message(message)
            if qos == 2:
                device.held.setdefault(packet_id, message)
            return encode_packet([PUBACK, PUBREC][qos - 1], packet_id) if qos else b""
        return b""

    def emit_events(self, cell, names, generator):
        """Repeats one message until a node confirms it."""
        emitted = self.emitted[cell]
        events = [
            (name, len(emitted) + index, {} if name == "level" else ONE_SHOT)
            for index, name in enumerate(names)
        ]
        self.start_times |= {(cell, number): time.monotonic() for _, number, _ in events}
        headers = {"Cell-Sender": "recorder", "Cell-Sequence": len(emitted) + 1}
        path, body = f"/v1/cells/recorder/{cell}/emit", json.dumps(events)
        headers["Cell-Timeout-Ms"] = 3000
        while self.swarm.send_request(
            "POST", path, body, headers, generator.choice(self.swarm.nodes)
        )[0] not in (200, 204):
            time.sleep(0.1)
        emitted += names

    def run_cell(self, cell):
        generator = random.Random(f"{SEED} {cell}")
        while self.has_faults:
            names = generator.choices([*COMMAND_NAMES, "level", "level"], k=generator.randint(1, 3))
            self.emit_events(cell, names, generator)
            time.sleep(generator.uniform(0, 1.2))
        self.emit_events(cell, ["level"], generator)

    def run_fault(self, generator):
        swarm = self.swarm
        nodes = generator.sample(swarm.nodes, generator.choice([1, 2, 3, 3]))
        kind, duration = (
            generator.choice(["kill", "pause", "isolate"]),
            generator.choice([2, 7, 12]),
        )
        print(f"{time.monotonic():.1f} {kind} {[node['name'] for node in nodes]} for {duration} s")
        if kind == "kill":
            swarm.kill_nodes(nodes)
            time.sleep(duration)
            swarm.restart_nodes(nodes)
        else:
            with pause_nodes(nodes) if kind == "pause" else swarm.isolate_nodes(nodes):
                time.sleep(duration)
        time.sleep(3)
        commands = ["route remove feed --force", build_route_command("feed")]
        with contextlib.suppress(RuntimeError):
            swarm.run_command(generator.choice([*commands, f"cell delete recorder/{DELETED_CELL}"]))


def build_route_command(name):
    return f"route add {name} --topic out/{{id}}/{name} --cell recorder/{{id}} --event {name}"


def read_reports(swarm):
    """Returns an upper bound of the drops, by client and topic. Nodes log the 1st, 2nd, 4th..."""
    reports = collections.Counter()
    for path in swarm.directory.glob("*.log"):
        for line in path.read_text().splitlines():
            assert "panicked" not in line, line
            if "dropped an MQTT message" in line and line.endswith("}"):
                entry = json.loads(line)
                fields = entry.get("fields", entry)
                reports[fields["client"].rpartition("/")[2], fields["topic"]] += fields["count"]
    return reports


def check_order(members, cell):
    """`members` is one device, or the members of one group."""
    executions = [(other, device) for device in members for other in device.executions]
    executions = [pair for pair in executions if pair[0].cell == cell]
    executions.sort(key=lambda pair: pair[0].time)
    for index, (execution, device) in enumerate(executions):
        for earlier, other in executions[:index]:
            skew = 0 if other is device else MEMBER_SKEW_SECONDS
            is_overtaken = (
                earlier.number > execution.number and earlier.time + skew <= execution.time
            )
            if execution.name == "level":
                if is_overtaken and other is device and earlier.name == "level":
                    yield f"stale value: {device.client_id} {execution} after {earlier}"
            elif is_overtaken:
                yield f"reordered: {device.client_id} {execution} after {other.client_id} {earlier}"
            elif earlier.number == execution.number and not (
                device.qos == 1 and device.is_persistent and not device.group
            ):
                yield f"repeated: {device.client_id} {execution} after {other.client_id} {earlier}"


def count_missing_doses(members, cell, names):
    executed = {
        other.number for device in members for other in device.executions if other.cell == cell
    }
    return sum(name == "dose" and number not in executed for number, name in enumerate(names))


def has_last_value(device, cell, names):
    values = [other for other in device.executions if (other.cell, other.name) == (cell, "level")]
    return bool(values) and values[-1].number == len(names) - 1


def list_consumers(devices):
    consumers = collections.defaultdict(list)
    for device in devices:
        consumers[device.group or device.client_id].append(device)
    return list(consumers.values())


def list_violations(devices, emitted, reports):
    violations = [
        f"lost session: {device.client_id}" for device in devices if device.lost_session_count
    ]
    for members, (cell, names) in itertools.product(list_consumers(devices), emitted.items()):
        violations += check_order(members, cell)
        violations += [
            f"missing value: {device.client_id} {cell}"
            for device in members
            if not has_last_value(device, cell, names)
        ]
        dose_count, gap_count = (
            sum(reports[device.client_id, topic] for device in members for topic in topics)
            for topics in (
                [f"out/{cell}/dose", f"cells/recorder/{cell}/events/dose"],
                [f"cells/recorder/{cell}/events/#"],
            )
        )
        missing_count = count_missing_doses(members, cell, names)
        # Only the deleted cell drops commands, of which one gap reports any number.
        is_reported = missing_count <= dose_count + gap_count or (
            cell == DELETED_CELL and gap_count
        )
        if members[0].is_persistent and not is_reported:
            violations.append(f"lost: {members[0].client_id} {missing_count} doses of {cell}")
    return violations


def list_skipped_rinses(device, recorder, reports):
    """A later event has passed these on the connection that had their filter."""
    executed = {(execution.cell, execution.number) for execution in device.executions}
    for (cell, number), start_time in recorder.start_times.items():
        topics = [
            f"out/{cell}/rinse",
            *(f"cells/recorder/{cell}/events/{name}" for name in ["rinse", "#"]),
        ]
        if (
            recorder.emitted[cell][number : number + 1] == ["rinse"]
            and (cell, number) not in executed
            and not any(reports[device.client_id, topic] for topic in topics)
            and any(
                (other.cell, other.connection_number) == (cell, connection_number)
                and other.number > number
                and other.time < end_time
                for connection_number, suback_time, end_time in device.filter_spans
                if suback_time < start_time
                for other in device.executions
            )
        ):
            yield f"skipped: {device.client_id} {cell} {number}"


def start_threads(function, items):
    threads = [threading.Thread(target=function, args=[item], daemon=True) for item in items]
    for thread in threads:
        thread.start()
    return threads


def create_devices():
    devices = [
        Device(level, qos, is_persistent, is_wildcard, acts_at_release=acts_at_release)
        for level, (qos, acts_at_release), is_persistent, is_wildcard in itertools.product(
            [4, 5], [(1, False), (2, False), (2, True)], [True, False], [True, False]
        )
        if is_persistent or qos == 1 or acts_at_release
    ]
    for level, is_wildcard in itertools.product([4, 5], [True, False]):
        devices.append(Device(level, 2, True, is_wildcard, group=f"group-{is_wildcard}"))
    return [replace(device, client_id=f"device-{index}") for index, device in enumerate(devices)]


@pytest.mark.parametrize(
    ("numbers", "expected"),
    [
        ([0, 1, 2], []),
        ([0, 0, 1, 2], ["repeated"]),
        ([1, 0, 2], ["reordered"]),
        ([0, 2, 1], ["reordered"]),
        ([0, 2], ["lost"]),
        ([0, 1], ["missing value"]),
    ],
)
def test_checker_finds_each_violation(numbers, expected):
    names = ["dose", "dose", "level"]
    executions = [Execution("a", names[number], number, at, 1) for at, number in enumerate(numbers)]
    device = Device(4, 2, True, False, executions=executions)
    violations = list_violations([device], {"a": names}, collections.Counter())
    assert [violation.split(":")[0] for violation in violations] == expected


@pytest.mark.parametrize("is_upgraded", [False, True], ids=["faults", "upgrade"])
def test_devices_execute_each_command_once_and_in_order(start_swarm, monkeypatch, is_upgraded):
    def wait_for_condition(condition):
        deadline = time.monotonic() + 60
        while not condition() and time.monotonic() < deadline:
            time.sleep(0.2)

    if is_upgraded:
        for module in [dev_cluster, support]:
            monkeypatch.setattr(module, "BINARY", os.environ["CELLSWARM_0_5_0_BINARY"])
    swarm = start_swarm("--log-format=json", node_count=7)
    recorder, devices, generator = Recorder(swarm), create_devices(), random.Random(SEED)
    devices = [device for device in devices if not (is_upgraded and device.group)]
    for name in ["dose", "feed", "rinse", "level"]:
        swarm.run_command(build_route_command(name))
    for cell in CELLS[:-1]:
        swarm.emit_events(cell, ("dose", -1, ONE_SHOT))
    start_threads(recorder.run_device, devices)
    wait_for_condition(lambda: all(device.is_subscribed for device in devices))
    time.sleep(3)
    recorder.has_faults = True
    emitters = start_threads(recorder.run_cell, CELLS)
    if is_upgraded:
        time.sleep(8)
        # The devices stop at different steps of their exchanges, and commands accumulate.
        recorder.answer_rate = 0.5
        time.sleep(5)
        swarm.kill_nodes(swarm.nodes)
        monkeypatch.undo()
        for node in swarm.nodes:
            node["command"][0] = dev_cluster.BINARY
        recorder.answer_rate = 1
        swarm.restart_nodes(swarm.nodes)
        swarm.start_upgrade()
        time.sleep(10)
    for _ in range(ROUND_COUNT):
        recorder.run_fault(generator)
    recorder.has_faults = False
    wait_for_condition(lambda: not any(thread.is_alive() for thread in emitters))
    pairs = list(itertools.product(devices, recorder.emitted.items()))
    wait_for_condition(lambda: all(has_last_value(device, *item) for device, item in pairs))
    recorder.is_running = False
    reports = read_reports(swarm)
    record = {"emitted": recorder.emitted, "devices": devices, "reports": list(reports.items())}
    (swarm.directory / "history.json").write_text(json.dumps(record, default=describe_object))
    missing_count = sum(
        count_missing_doses(members, *item)
        for members in list_consumers(devices)
        for item in recorder.emitted.items()
        if members[0].is_persistent
    )
    print(
        f"seed {SEED}: {sum(map(len, recorder.emitted.values()))} events, "
        f"{sum(len(device.executions) for device in devices)} executions, "
        f"{sum(device.connection_number for device in devices)} connections, "
        f"{missing_count} missing doses"
    )
    assert all(other.number >= 0 for device in devices for other in device.executions)
    violations = list_violations(devices, recorder.emitted, reports)
    for device in devices:
        violations += list_skipped_rinses(device, recorder, reports)
    assert not violations, "\n".join(violations[:40])


def describe_object(value):
    return {key: item for key, item in vars(value).items() if key != "held"}
