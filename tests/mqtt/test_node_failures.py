"""A device's own node loses power, is paused or is cut off. Each test has its own cluster."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import paho.mqtt.client as mqtt
import pytest
from raw_client import PUBACK, PUBCOMP, PUBREC, PUBREL, RawClient, encode_connect
from support import ONE_SHOT, UNSHARE_COMMAND, pause_nodes, run_swarm, stop_process, wait_until

NAMESPACE_VARIABLE = "CELLSWARM_TEST_NAMESPACE"
CALL_TIMEOUT_SECONDS = 10
FAILOVER_SECONDS = 5


@pytest.fixture
def swarm(tmp_path):
    with run_swarm(tmp_path, node_count=7) as swarm:
        yield swarm


@contextlib.contextmanager
def cut_power(node):
    """Like a power loss, a stopped process closes no connection."""
    stop_process(node["pid"])
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGKILL)


def pause_node(node):
    return pause_nodes([node])


@contextlib.contextmanager
def partition_node(node):
    """Drops the node's traffic with other nodes. Its clients still reach it."""
    arguments = " ".join(node["command"]).replace("=", " ").split()
    port = arguments[arguments.index("--listen") + 1].split(":")[1]
    rules = f"type filter hook input priority 0; udp dport {port} drop; udp sport {port} drop;"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip test {{ chain input {{ {rules} }}; }}",
        text=True,
        check=True,
    )
    yield
    subprocess.check_call(["nft", "delete", "table", "ip", "test"])


IS_IN_NAMESPACE = os.environ.get(NAMESPACE_VARIABLE) == os.readlink("/proc/self/ns/net")
for_each_fault = pytest.mark.parametrize(
    "inject_fault", [partition_node] if IS_IN_NAMESPACE else [cut_power, pause_node]
)


def test_repeats_the_fault_tests_in_a_network_namespace():
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("this user cannot create a network namespace")
    script = f'ip link set lo up && {NAMESPACE_VARIABLE}=$(readlink /proc/self/ns/net) exec "$@"'
    command = [sys.executable, "-m", "pytest", "-qpno:cacheprovider", "-kpartition_node", __file__]
    subprocess.check_call([*UNSHARE_COMMAND, "sh", "-c", script, "sh", *command])


class InterruptedPublish:
    """A sensor whose node fails after `step_count` steps of the exchange of reading 1."""

    def __init__(self, swarm, connect_raw, qos, step_count):
        self.swarm, self.qos, self.name = swarm, qos, f"sensor-{qos}-{step_count}"
        self.topic = f"cells/recorder/{self.name}/record"
        self.client, self.step_count = connect_raw(self.name), step_count

    def run_steps(self, steps, value, is_duplicate=False):
        client = self.client
        actions = [
            lambda: client.send_publish(self.topic, value, self.qos, is_duplicate=is_duplicate),
            lambda: client.expect_acknowledgement([PUBACK, PUBREC][self.qos - 1]),
            lambda: client.send_acknowledgement(PUBREL),
            lambda: client.expect_acknowledgement(PUBCOMP),
        ]
        for action in actions[: 2 * self.qos][steps]:
            action()

    def start_exchange(self):
        self.run_steps(slice(self.step_count), 1)

    def resume_exchange(self, connect_raw):
        if self.step_count == 0:
            self.run_steps(slice(1), 1)
        self.client = connect_raw(self.name, node_index=1)
        # The packet of the last step counts as lost.
        self.run_steps(slice(0 if self.step_count <= 2 else 2, None), 1, is_duplicate=True)
        self.run_steps(slice(None), 2)

    def check_outcome(self):
        expected = [[1, 2]] if self.qos == 2 else [[1, 2], [1, 1, 2]]
        assert self.swarm.list_records(self.name) in expected, self.name


class InterruptedDelivery:
    """A relay whose node fails after `step_count` steps of the exchange of command 1."""

    def __init__(self, swarm, connect_raw, qos, step_count):
        self.swarm, self.qos, self.name = swarm, qos, f"relay-{qos}-{step_count}"
        self.client, self.step_count = connect_raw(self.name), step_count
        self.client.add_subscription(f"valve/{self.name}", qos)
        self.payloads, self.unreleased_ids = [], []

    def start_exchange(self):
        if self.step_count == 0:
            return
        self.swarm.emit_events(self.name, ("open", 1, ONE_SHOT))
        publish = self.client.receive_publish()
        if self.step_count >= 2:
            self.payloads = [publish.payload]
            self.unreleased_ids = [publish.packet_id] if self.qos == 2 else []
        if self.step_count >= 3:
            self.client.send_acknowledgement([PUBACK, PUBREC][self.qos - 1], publish.packet_id)
        if self.step_count >= 4:
            self.client.expect_acknowledgement(PUBREL, self.unreleased_ids.pop())
        if self.step_count >= 5:
            self.client.send_acknowledgement(PUBCOMP, publish.packet_id)

    def resume_exchange(self, connect_raw):
        values = [2] if self.step_count else [1, 2]
        self.swarm.emit_events(self.name, *[("open", value, ONE_SHOT) for value in values])
        client = connect_raw(self.name, node_index=1)
        self.payloads += client.receive_payloads_until("2", unreleased_ids=self.unreleased_ids)

    def check_outcome(self):
        expected = [["1", "2"]] if self.qos == 2 else [["1", "2"], ["1", "1", "2"]]
        assert self.payloads in expected, self.name


@for_each_fault
def test_fault_26_resumes_an_exchange_that_was_interrupted_at_any_step(
    swarm, connect_raw, inject_fault
):
    exchanges = [
        exchange_type(swarm, connect_raw, qos, step_count)
        for exchange_type, extra_steps in [(InterruptedDelivery, 2), (InterruptedPublish, 1)]
        for qos in [1, 2]
        for step_count in range(2 * qos + extra_steps)
    ]
    for exchange in exchanges:
        exchange.start_exchange()
    with inject_fault(swarm.nodes[0]):
        for exchange in exchanges:
            exchange.resume_exchange(connect_raw)
    if inject_fault is not cut_power:
        wait_until(lambda: swarm.read_metric("connections") == 0)
    for exchange in exchanges:
        exchange.check_outcome()


@for_each_fault
@pytest.mark.parametrize("qos", [0, 1])
def test_fault_26_refuses_an_old_connection_after_a_newer_reading(
    swarm, connect_raw, name, inject_fault, qos
):
    topic = f"{name}/sensor/ph/state"
    old_client = connect_raw(name, is_clean=True, will=(f"tele/{name}/LWT", "Offline"))
    with inject_fault(swarm.nodes[0]):
        old_client.send_publish(topic, 1, qos)
        old_client.send_publish(f"cells/recorder/{name}/record/probe/7", 1, qos, packet_id=2)
        old_client.close_socket()
        client = connect_raw(name, node_index=1, is_clean=True)
        client.send_publish(topic, 2, qos=1)
        client.expect_acknowledgement(PUBACK)
    if inject_fault is not cut_power:
        wait_until(lambda: swarm.read_metric("connections") == 0)
        assert swarm.read_metric('publishes_total{outcome="connection_closed"}') == 2
    assert swarm.list_records(name) == [2]


@for_each_fault
def test_runs_the_wills_of_a_failed_node_once(swarm, connect_raw, inject_fault):
    names = [f"device-{index}" for index in range(20)]
    clients = [
        connect_raw(name, is_clean=True, will=(f"tele/{name}/LWT", "Offline")) for name in names
    ]
    with inject_fault(swarm.nodes[0]):
        connect_raw(names[0], node_index=1, is_clean=True)
        wait_until(lambda: all(swarm.list_records(name) for name in names[1:]))
    if inject_fault is not cut_power:
        # A device that counts as offline must reconnect, so that it announces itself again.
        assert [client.receive_packet() for client in clients] == [None] * len(clients)
        wait_until(lambda: swarm.read_metric("connections") == 0)
    assert [swarm.list_records(name) for name in names] == [[]] + [["Offline"]] * 19


def create_cells(swarm, failed_nodes):
    """Returns the names of cells that have a majority without `failed_nodes`, and of the others."""
    failed_names, groups = {node["name"] for node in failed_nodes}, ([], [])
    for name in [f"relay-{index}" for index in range(60)]:
        swarm.emit_events(name, ("unrelated", 0))
        replicas = swarm.read_json(f"/v1/cells/recorder/{name}")["replicas"]
        groups[failed_names <= {replica["name"] for replica in replicas}].append(name)
    return groups


@pytest.mark.parametrize("qos", [1, 2])
def test_serves_current_values_while_session_records_have_no_majority(swarm, connect_raw, qos):
    failed_nodes = swarm.nodes[2:5]
    relays = {name: connect_raw(name) for name in create_cells(swarm, failed_nodes)[0]}
    for name, relay in relays.items():
        relay.add_subscription(f"cells/recorder/{name}/events/dose", qos)
        relay.add_subscription(f"valve/{name}", qos)
    with pause_nodes(failed_nodes):
        for name in relays:
            swarm.emit_events(name, ("dose", 5, ONE_SHOT), ("close", "OFF"))
        for relay in relays.values():
            assert relay.receive_payloads_until("OFF") == ["5", "OFF"]
        # An acknowledgement may also have waited for a failover of its record.
        time.sleep(FAILOVER_SECONDS)
        for name, relay in relays.items():
            swarm.emit_events(name, ("close", "CLOSED"))
            assert relay.receive_payloads_until("CLOSED") == ["CLOSED"]
        for name in relays:
            relays[name] = RawClient(swarm.get_port(1))
            relays[name].send_bytes(encode_connect(swarm.token, name))
        wait_until(lambda: swarm.read_metric("connections", 1) == len(relays))
        assert swarm.read_metric("provisional_connections_total", 1) > 0
        for relay in relays.values():
            relay.receive_connack()
            assert relay.is_session_present
            assert relay.receive_payloads_until("CLOSED") == ["CLOSED"]
    for name, relay in relays.items():
        swarm.emit_events(name, ("dose", 6, ONE_SHOT))
        payloads = relay.receive_payloads_until("6")
        assert [payload for payload in payloads if payload != "CLOSED"] == ["6"]
        relay.close_socket()


def connect_concurrently(swarm, names):
    clients = [RawClient(swarm.get_port(1)) for _ in names]
    for name, client in zip(names, clients, strict=True):
        client.send_bytes(encode_connect(swarm.token, name))
    for client in clients:
        client.receive_connack()
    return clients


def test_resumes_qos_2_exchanges_whose_records_have_no_majority(swarm, connect_raw):
    names, packet_ids = [f"device-{index}" for index in range(40)], {}
    for name in names:
        client = connect_raw(name)
        client.add_subscription(f"cells/recorder/{name}/events/echo", 2)
        swarm.emit_events(name, ("echo", 1, ONE_SHOT))
        packet_ids[name] = client.receive_publish().packet_id
        client.send_publish(f"cells/recorder/{name}/record", 7, qos=2)
        client.expect_acknowledgement(PUBREC)
    with pause_nodes(swarm.nodes[2:5]):
        clients = connect_concurrently(swarm, names)
        assert swarm.read_metric("provisional_connections_total", 1) > 0
        assert all(client.is_session_present for client in clients)
    for name, client in zip(names, clients, strict=True):
        swarm.emit_events(name, ("echo", 2, ONE_SHOT))
        assert client.receive_payloads_until("2", unreleased_ids=[packet_ids[name]]) == ["2"]
        client.send_publish(f"cells/recorder/{name}/record", 7, qos=2)
        client.expect_acknowledgement(PUBREC)
        assert swarm.list_records(name) == [7]
        client.close_socket()


def test_corrects_a_session_that_was_reported_without_its_record(swarm, connect_raw):
    names = [f"device-{index}" for index in range(40)]
    with pause_nodes(swarm.nodes[2:5]):
        clients = connect_concurrently(swarm, names)
    assert any(client.is_session_present for client in clients)
    for name, client in zip(names, clients, strict=True):
        if client.is_session_present:
            assert client.receive_packet() is None
            assert not connect_raw(name).is_session_present
        client.close_socket()


@pytest.mark.parametrize(("protocol", "count"), [(mqtt.MQTTv311, 900), (mqtt.MQTTv5, 1200)])
def test_fault_29_passes_the_publishes_that_wait_for_a_cell(swarm, connect_device, protocol, count):
    failed_nodes, reasons = swarm.nodes[2:5], {}
    (available_name, *_), (unavailable_name, *_) = create_cells(swarm, failed_nodes)
    client = connect_device(protocol=protocol, max_inflight_count=1024).client
    client.on_publish = lambda _, __, packet_id, reason, ___: reasons.update({packet_id: reason})
    with pause_nodes(failed_nodes):
        topic = f"{unavailable_name}/sensor/ph/state"
        packet_ids = [client.publish(topic, value, qos=1).mid for value in range(count)]
        for value in range(100):
            client.publish(f"{available_name}/sensor/ph/state", value, qos=1)
        wait_until(lambda: swarm.list_records(available_name) == list(range(100)))
    wait_until(lambda: len(reasons) == count + 100)
    expected = [value for value in range(count) if not reasons[packet_ids[value]].is_failure]
    assert expected[:900] == list(range(900))
    assert swarm.list_records(unavailable_name) == expected


def test_serves_a_gateways_other_cells_while_one_has_no_majority(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    available_names, unavailable_names = create_cells(swarm, failed_nodes)
    gateway = connect_raw("gateway", is_clean=True)
    with pause_nodes(failed_nodes):
        for packet_id, name in enumerate([unavailable_names[0], available_names[0]] * 2, start=1):
            gateway.send_publish(f"{name}/sensor/ph/state", packet_id, qos=1, packet_id=packet_id)
        gateway.expect_acknowledgement(PUBACK, 2)
        gateway.expect_acknowledgement(PUBACK, 4)
        time.sleep(CALL_TIMEOUT_SECONDS)
        gateway.exchange_ping()
    assert {gateway.receive_packet(), gateway.receive_packet()} == {
        (PUBACK, b"\0\1"),
        (PUBACK, b"\0\3"),
    }
    assert swarm.list_records(unavailable_names[0]) == [1, 3]


class RoamingDevice(threading.Thread):
    """A paho client with a persistent session. It publishes numbered readings at QoS 2, gets each
    back as a one-shot command, and keeps abandoning its connection for one to the next node."""

    READING_COUNT = 150
    CONNECTION_SECONDS = 0.15

    def __init__(self, swarm, name):
        super().__init__(name=name, daemon=True)
        self.swarm, self.commands, self.connection_count = swarm, [], 0
        self.client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, name, clean_session=False)
        self.client.username_pw_set("device", swarm.token)
        self.client.on_message = lambda _, __, message: self.commands.append(int(message.payload))

    def restore_released_messages(self):
        """Works around paho 2.1. After a connection attempt without CONNACK, it would send PUBLISH
        for a message that it has already released, which MQTT-4.3.3-1 forbids."""
        for message in self.client._out_messages.values():
            if message.state == mqtt.mqtt_ms_resend_pubrel:
                message.state = mqtt.mqtt_ms_wait_for_pubcomp

    def run(self):
        reading_count = 0
        while self.READING_COUNT - 1 not in self.commands:
            self.connection_count += 1
            self.restore_released_messages()
            with contextlib.suppress(OSError):
                self.client.connect("127.0.0.1", self.swarm.get_port(self.connection_count % 3))
                self.client.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                duration = self.CONNECTION_SECONDS * (1 + self.connection_count % 5)
                deadline = time.monotonic() + duration
                while time.monotonic() < deadline and not self.client.loop(0.01):
                    limit = min(
                        self.READING_COUNT, len(self.commands) + 5, 10 * self.connection_count
                    )
                    if self.client.is_connected() and reading_count < limit:
                        self.client.publish(
                            f"cells/recorder/{self.name}/echo", reading_count, qos=2
                        )
                        reading_count += 1
                        if reading_count % 7 == 0:
                            break


@for_each_fault
def test_fault_26_keeps_qos_2_histories_complete_and_in_order(swarm, connect_raw, inject_fault):
    devices = [RoamingDevice(swarm, f"device-{index}") for index in range(8)]
    for device in devices:
        connect_raw(device.name).add_subscription(f"cells/recorder/{device.name}/events/echo", 2)
        device.start()
    wait_until(lambda: all(len(device.commands) >= 30 for device in devices))
    with inject_fault(swarm.nodes[0]):
        wait_until(lambda: all(len(device.commands) >= 100 for device in devices))
    wait_until(lambda: not any(device.is_alive() for device in devices))
    expected = list(range(RoamingDevice.READING_COUNT))
    for device in devices:
        assert (swarm.list_records(device.name), device.commands) == (expected, expected)


def test_delivers_the_alarms_of_2000_cells_once_through_a_strip_loss(swarm, connect_raw):
    names = [f"bed-{index}" for index in range(2000)]
    client = connect_raw("historian", node_index=2)
    client.add_subscription("cells/recorder/+/events/alarm", 2)
    with ThreadPoolExecutor(17) as executor, contextlib.ExitStack() as faults:
        reception = executor.submit(client.receive_payloads_until, *map(str, range(len(names))))
        calls = [
            executor.submit(swarm.emit_events, name, ("alarm", index, ONE_SHOT))
            for index, name in enumerate(names)
        ]
        calls[500].result()
        for node in swarm.nodes[:2]:
            faults.enter_context(cut_power(node))
        for call in calls:
            call.result()
        assert sorted(map(int, reception.result())) == list(range(len(names)))
