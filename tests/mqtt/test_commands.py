"""One-shot commands are entries of a queue: cancelled, expired and lost ones are reported."""

import itertools
import os
import resource
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import paho.mqtt.client as mqtt
import pytest
from paho.mqtt.packettypes import PacketTypes
from raw_client import PUBREC, SUBACK, RawClient, decode_publish
from support import (
    ONE_SHOT,
    Device,
    build_properties,
    pause_nodes,
    run_swarm,
    stop_process,
    wait_until,
)
from test_tools import find_free_port


@pytest.fixture(scope="module")
def swarm(tmp_path_factory):
    with run_swarm(tmp_path_factory.mktemp("cluster")) as swarm:
        yield swarm


@pytest.mark.parametrize("qos", [1, 2])
@pytest.mark.parametrize("was_sent", [False, True], ids=["in_the_cell", "in_the_record"])
@pytest.mark.parametrize(
    "stop", [("open", "stop"), ("close", "stop", {"expiresInMs": 1})], ids=["replaced", "expired"]
)
def test_cancels_a_command_by_a_value_that_is_no_longer_current(
    swarm, connect_raw, name, qos, was_sent, stop
):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", qos)
    if was_sent:
        swarm.emit_events(name, ("open", "500 ml", ONE_SHOT))
        assert client.receive_publish().payload == "500 ml"
    client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events(name, ("open", "400 ml", ONE_SHOT), stop, ("open", "5 ml", ONE_SHOT))
    assert connect_raw(name, 1).receive_payloads_until("5 ml") == ["5 ml"]
    assert swarm.count_drops(name)["superseded"] == 1 + was_sent


def test_cancels_the_commands_that_wait_for_a_connected_client(swarm, connect_device, name):
    device = connect_device(properties=build_properties(PacketTypes.CONNECT, ReceiveMaximum=1))
    device.client.manual_ack_set(True)
    device.add_subscription(f"valve/{name}")
    swarm.emit_events(name, *[("open", value, ONE_SHOT) for value in range(100)])
    first = device.receive_message()
    swarm.emit_events(name, ("close", "stop"))
    device.client.ack(first.mid, first.qos)
    assert device.receive_payloads(1) == ["stop"]
    assert swarm.count_drops(name)["superseded"] == 99


def test_sends_a_value_past_an_exchange_that_the_client_does_not_answer(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 2)
    swarm.emit_events(name, ("open", "PULSE", ONE_SHOT))
    command = client.receive_publish()
    swarm.emit_events(name, ("close", "stop"))
    assert client.receive_publish().payload == "stop"
    client.send_acknowledgement(PUBREC, command.packet_id)
    swarm.emit_events(name, ("close", "end"))
    assert client.receive_publish().payload == "end"


def test_reports_a_command_that_had_its_only_attempt(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 2)
    swarm.emit_events(name, *[("open", 0, {**ONE_SHOT, "expiresInMs": 3000})] * 8)
    swarm.emit_events(name, ("open", 1, {**ONE_SHOT, "expiresInMs": 60_000}))
    assert [client.receive_publish().qos for _ in range(9)] == [2] * 8 + [1]
    client.close_socket()
    swarm.emit_events(name, ("open", 2, ONE_SHOT))
    publish = connect_raw(name, 1).receive_publish()
    assert (publish.payload, publish.qos) == ("2", 2)
    assert swarm.count_drops(name) == {"expired": 8, "unconfirmed": 1}


def test_reaches_a_mosquitto_bridge_after_commands_expire_in_flight(swarm, name, tmp_path):
    port, log_path = find_free_port(), tmp_path / "mosquitto.log"
    (tmp_path / "mosquitto.conf").write_text(
        f"listener {port} 127.0.0.1\nallow_anonymous true\nconnection {name}\n"
        f"address 127.0.0.1:{swarm.get_port(0)}\nremote_username bridge\n"
        f"remote_password {swarm.token}\ntopic valve/{name} in 2\n"
    )
    command = ["mosquitto", "-v", "-c", tmp_path / "mosquitto.conf"]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as bridge:
        try:
            wait_until(lambda: "Received SUBACK" in log_path.read_text())
            device = Device(port, "", protocol=mqtt.MQTTv311)
            device.add_subscription(f"valve/{name}", 1)
            stop_process(bridge.pid)
            swarm.emit_events(name, *[("open", "old", {**ONE_SHOT, "expiresInMs": 2000})] * 25)
            wait_until(lambda: swarm.count_drops(name)["expired"] == 25)
            os.kill(bridge.pid, signal.SIGCONT)
            expiring = {**ONE_SHOT, "expiresInMs": 60_000}
            swarm.emit_events(name, ("open", "first", ONE_SHOT), ("open", "second", expiring))
            assert device.receive_payloads(2) == ["first", "second"]
            device.close_connection()
        finally:
            bridge.kill()


def test_marks_the_next_delivery_after_a_gap_without_events(swarm, connect_device, name):
    properties = build_properties(PacketTypes.CONNECT, SessionExpiryInterval=60)
    options = {"client_id": name, "clean_start": False, "properties": properties}
    device = connect_device(**options)
    device.add_subscription(f"cells/recorder/{name}/events/alarm")
    device.close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events(name, ("alarm", 1, ONE_SHOT))
    for _ in range(3):
        swarm.emit_events(name, *[("alarm", 0, {**ONE_SHOT, "expiresInMs": 1})] * 100)
    device = connect_device(**options)
    wait_until(lambda: swarm.count_drops(name)["event_gap"] == 1)
    device.close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    device = connect_device(**options)
    swarm.emit_events(name, ("alarm", 2, ONE_SHOT), ("alarm", 3, ONE_SHOT))
    messages = [device.receive_message() for _ in range(2)]
    assert [
        (message.payload, "cell-event-gap" in dict(message.properties.UserProperty))
        for message in messages
    ] == [(b"2", True), (b"3", False)]


def test_delivers_commands_to_a_session_whose_record_is_full(swarm, connect_raw, name):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    token = swarm.run_command(f"token create {name} --scope read")["token"]
    filters = [f"{index:0500}" for index in range(127)]

    def store_filters(client_id, topic_filters):
        """Returns False if the record's cell has no room. A connected session is never evicted."""
        client = connect_raw(str(client_id), token=token)
        client.send_subscribe(topic_filters, 2)
        return client.receive_packet() is not None

    client_id = next(index for index in itertools.count() if not store_filters(index, filters))
    assert store_filters(client_id, [f"valve/{name}"])
    assert not all(store_filters(client_id, [topic_filter]) for topic_filter in filters)
    client = connect_raw(str(client_id), token=token)
    for payload in [f"{value:08000}" for value in range(20)]:
        swarm.emit_events(name, ("open", payload, ONE_SHOT))
        assert client.receive_payloads_until(payload) == [payload]


def test_resumes_a_wildcard_session_with_commands_of_9000_cells(swarm, connect_raw, name):
    client, expected = connect_raw(name), [str(index) for index in range(9000)]
    client.add_subscription(f"cells/recorder/+/events/{name}", 2)
    client.close_socket()
    with ThreadPoolExecutor(16) as executor:
        list(
            executor.map(
                lambda cell: swarm.emit_events(cell, (name, int(cell), ONE_SHOT)), expected
            )
        )
    assert sorted(connect_raw(name, 1).receive_payloads_until(*expected), key=int) == expected
    client = connect_raw(name, 2)
    swarm.emit_events(expected[-1], (name, -1, ONE_SHOT))
    assert client.receive_payloads_until("-1") == ["-1"]


def test_evicts_abandoned_sessions_for_the_other_devices_of_their_token(tmp_path):
    filters = [f"{index:0500}" for index in range(127)]

    def store_session(client_id, topic_filters=filters):
        client = RawClient(swarm.get_port(0))
        client.open_session(swarm.token, str(client_id))
        client.send_subscribe(topic_filters, 1)
        assert client.receive_packet()[0] == SUBACK
        client.close_socket()

    with run_swarm(tmp_path) as swarm, ThreadPoolExecutor(8) as executor:
        for _ in range(2):
            store_session("valve", ["valve/a"])
        swarm.emit_events("a", ("open", 1, ONE_SHOT))
        # Each of the 64 cells has room for 16 of these.
        list(executor.map(store_session, range(1600)))
        assert swarm.count_drops("#")["session_evicted"] > 0
        client = RawClient(swarm.get_port(1))
        client.open_session(swarm.token, "valve")
        assert client.receive_payloads_until("1") == ["1"]
        client.close_socket()


@pytest.mark.parametrize("is_pattern", [True, False], ids=["pattern", "single_cell"])
def test_sends_no_earlier_command_to_a_new_subscriber_of_a_paused_node(tmp_path, is_pattern):
    cell_names = [f"cell-{index}" for index in range(20)]
    selectors = ["+"] if is_pattern else cell_names
    topic_filters = [f"cells/recorder/{selector}/events/open" for selector in selectors]
    # These fill a frame, so that the pushes take several round trips after the pause.
    padding_events = [("padding", "x" * 1000, ONE_SHOT)] * 32
    with run_swarm(tmp_path) as swarm:
        existing_client, new_client = RawClient(swarm.get_port(0)), RawClient(swarm.get_port(0))
        existing_client.open_session(swarm.token, "existing", is_clean=True)
        new_client.open_session(swarm.token, "new", is_clean=True)
        for topic_filter in topic_filters:
            existing_client.add_subscription(topic_filter, 0)
        for cell_name in cell_names:
            swarm.emit_events(cell_name, ("open", cell_name, ONE_SHOT))
            existing_client.receive_publish()

        # Pushes to the node are delayed, and other nodes take over the cells that it hosts.
        with pause_nodes(swarm.nodes[:1]):
            for cell_name in cell_names * 2:
                swarm.emit_events(cell_name, *padding_events, ("open", -1, ONE_SHOT))
            time.sleep(0.2)
            new_client.send_subscribe(topic_filters, 0)
        payloads = []
        while (packet := new_client.receive_packet())[0] != SUBACK:
            payloads.append(decode_publish(*packet).payload)

        for index, cell_name in enumerate(cell_names):
            swarm.emit_events(cell_name, ("open", index, ONE_SHOT))
        expected_payloads = [str(index) for index in range(len(cell_names))]
        payloads += new_client.receive_payloads_until(*expected_payloads)
        assert sorted(payloads) == sorted(expected_payloads)
        existing_client.close_socket()
        new_client.close_socket()
