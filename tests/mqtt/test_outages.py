"""Publishes, wills and new connections while the swarm has no majority."""

import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from paho.mqtt.packettypes import PacketTypes
from raw_client import (
    CONNACK,
    CONNECT,
    DISCONNECT,
    PUBACK,
    PUBLISH,
    RawClient,
    encode_connect,
    encode_packet,
    encode_strings,
)
from support import build_properties, pause_nodes, run_swarm, wait_until

SESSION_TAKEN_OVER, SERVER_BUSY = 0x8E, 0x89


@pytest.fixture
def swarm(tmp_path):
    with run_swarm(tmp_path) as swarm:
        yield swarm


def pause_majority(swarm):
    return pause_nodes(swarm.nodes[2:])


def test_merges_qos_1_resends_on_one_connection(swarm, connect_raw, name):
    client, topic = connect_raw(name, is_clean=True), f"cells/recorder/{name}/record"
    with pause_majority(swarm):
        for is_duplicate in [False, True, True]:
            client.send_publish(topic, 1, qos=1, is_duplicate=is_duplicate)
            time.sleep(0.5)
    client.expect_acknowledgement(PUBACK)
    # This copy has crossed the PUBACK.
    client.send_publish(topic, 1, qos=1, is_duplicate=True)
    # Another payload, or the same one without DUP, is a new message.
    for payload, is_duplicate in [(2, True), (1, False)]:
        client.send_publish(topic, payload, qos=1, is_duplicate=is_duplicate)
        client.expect_acknowledgement(PUBACK)
    client.exchange_ping()
    assert swarm.list_records(name) == [1, 2, 1]


def test_settles_each_will_after_a_long_outage(swarm, connect_raw):
    def connect_client(client_id):
        will = (f"tele/{client_id}/LWT", "Offline")
        return connect_raw(client_id, is_clean=True, will=will)

    expected = {"before": 1, "during": 1, "disconnected": 0, "reconnected": 0}
    for client_id in expected:
        swarm.call_method(f"recorder/{client_id}", "record", "Online")
    clients = [connect_client("before"), connect_client("disconnected")]
    with pause_majority(swarm):
        clients += [connect_client("during"), connect_client("reconnected")]
        clients[1].send_bytes(encode_packet(DISCONNECT))
        for client in clients:
            client.close_socket()
        connect_client("reconnected")
        # Outlasts the timeouts of one write to the record and of one run of the will.
        time.sleep(23)

    def count_wills():
        return {name: swarm.list_records(name).count("Offline") for name in expected}

    wait_until(lambda: count_wills() == expected)
    time.sleep(2)
    assert count_wills() == expected


def test_discards_the_will_at_a_disconnect_before_the_claim(swarm, connect_raw, name):
    swarm.call_method(f"recorder/{name}", "record", "start")
    with pause_majority(swarm):
        for client_id in ["persistent", "clean", "closed"]:
            will = (f"cells/recorder/{name}/record", f'"{client_id}"')
            client = connect_raw(client_id, is_clean=client_id == "clean", will=will)
            if client_id != "closed":
                client.send_bytes(encode_packet(DISCONNECT))
            client.close_socket()
    wait_until(lambda: "closed" in swarm.list_records(name))
    # Outlasts the delay of 5 s after which a sweep runs a stored will.
    time.sleep(7)
    assert swarm.list_records(name) == ["start", "closed"]


def test_runs_the_will_once_after_a_claim_without_an_answer(swarm, connect_raw, name):
    swarm.call_method(f"recorder/{name}", "record", -1)
    # This creates the cells of the session records, so that each later claim is quick.
    for index in range(200):
        connect_raw(f"device-{index}", is_clean=True).close_socket()
    clients = [RawClient(swarm.get_port(0)) for _ in range(200)]
    for index, client in enumerate(clients):
        time.sleep(0.0005)
        will = (f"cells/recorder/{name}/record", str(index))
        client.send_bytes(encode_connect(swarm.token, f"device-{index}", True, will))
    # The last claims are in flight. The other nodes run the stored wills during the pause.
    with pause_nodes(swarm.nodes[:1]):
        for client in clients:
            client.close_socket()
        time.sleep(8)
    time.sleep(7)
    counts = Counter(swarm.list_records(name))
    assert len(counts) > 1
    assert [index for index, count in counts.items() if count > 1] == []


def test_keeps_connections_whose_claims_complete_at_the_timeout(swarm, connect_device):
    with ThreadPoolExecutor(100) as executor:
        with pause_majority(swarm):
            futures = []
            for index in range(100):
                futures.append(executor.submit(connect_device, client_id=f"device-{index}"))
                time.sleep(0.004)
            time.sleep(0.4)
        devices = [future.result() for future in futures]
    time.sleep(3)
    assert [device for device in devices if not device.callbacks["disconnect"].empty()] == []


def test_prefers_the_later_of_two_slow_handshakes(swarm, connect_raw):
    def connect_twice(client_id):
        first_attempt = executor.submit(connect_raw, client_id)
        time.sleep(0.8)
        client = connect_raw(client_id, node_index=1)
        with contextlib.suppress(AssertionError):
            first_attempt.result()
        return client

    with ThreadPoolExecutor(40) as executor:
        with pause_majority(swarm):
            futures = [executor.submit(connect_twice, f"device-{index}") for index in range(20)]
            time.sleep(1.2)
        clients = [future.result() for future in futures]
    time.sleep(2)
    for client in clients:
        client.exchange_ping()


def test_reports_a_takeover_only_after_another_connection(swarm, connect_device):
    only_device = connect_device(client_id="only", will=("tele/only/LWT", "Offline"))
    replaced_device = connect_device(client_id="replaced")
    only_device.publish_message("tele/only/LWT", "Online")
    with pause_nodes(swarm.nodes[:1]):
        wait_until(lambda: swarm.list_records("only") == ["Online", "Offline"])
        connect_device(node_index=1, client_id="replaced")
    assert only_device.wait_for_disconnection() == SERVER_BUSY
    assert replaced_device.wait_for_disconnection() == SESSION_TAKEN_OVER


@pytest.mark.parametrize("qos", [0, 1, 2])
def test_drops_a_publish_that_expires_during_an_outage(swarm, connect_device, name, qos):
    device, topic = connect_device(), f"cells/recorder/{name}/record"
    device.publish_message(topic, 0)
    with pause_majority(swarm):
        for payload, seconds in [(1, 1), (2, 600)]:
            properties = build_properties(PacketTypes.PUBLISH, MessageExpiryInterval=seconds)
            device.client.publish(topic, payload, qos, properties=properties)
        time.sleep(1.5)
    wait_until(lambda: 2 in swarm.list_records(name))
    assert swarm.list_records(name) == [0, 2]
    wait_until(lambda: swarm.count_drops(name) == {"expired": 1})
    if qos == 1:
        assert [device.wait_for_callback("publish")[1].is_failure for _ in "12"] == [True, False]


def test_reports_a_publish_whose_connection_closed_before_connack(swarm, name):
    with pause_nodes(swarm.nodes[:1]):
        for token in ["invalid", swarm.token]:
            client = RawClient(swarm.get_port(0))
            client.send_bytes(encode_connect(token, name))
            client.send_publish(f"cells/recorder/{name}/record", 6.3)
            client.close_socket()
    wait_until(lambda: swarm.read_metric("refused_connections_total") == 2)
    assert swarm.count_drops(name) == {"connection_closed": 1}


@pytest.mark.parametrize("keeps_writing", [False, True])
def test_counts_the_wait_in_the_socket_toward_an_expiry(swarm, connect_device, name, keeps_writing):
    device, topic = connect_device(), f"cells/recorder/{name}/record"
    device.publish_message(topic, 0)
    with pause_nodes(swarm.nodes[:1]):
        properties = build_properties(PacketTypes.PUBLISH, MessageExpiryInterval=5)
        device.client.publish(topic, 1, 1, properties=properties)
        time.sleep(5.5)
        if keeps_writing:
            device.client.publish(f"{name}/unrouted", 2).wait_for_publish()
    device.wait_for_callback("publish")
    device.publish_message(topic, 3)
    wait_until(lambda: 3 in swarm.list_records(name))
    assert swarm.list_records(name) == [0, 3]


def test_runs_a_publish_that_arrives_at_the_end_of_a_pause(swarm, connect_device, name):
    device, topic = connect_device(), f"cells/recorder/{name}/record"
    device.publish_message(topic, 0)
    properties = build_properties(PacketTypes.PUBLISH, MessageExpiryInterval=5)
    with pause_nodes(swarm.nodes[:1]):
        time.sleep(5.5)
        device.client.publish(topic, 1, 1, properties=properties)
    device.wait_for_callback("publish")
    assert swarm.list_records(name) == [0, 1]


def test_counts_the_wait_for_connack_toward_an_expiry(swarm, name):
    swarm.emit_events(name)
    client, topic = RawClient(swarm.get_port(0)), encode_strings(f"cells/recorder/{name}/record")
    connect = encode_strings("MQTT") + b"\x05\xc0\0\0\0" + encode_strings(name, "", swarm.token)
    with pause_nodes(swarm.nodes[1:4]):
        client.send_bytes(encode_packet(CONNECT, connect))
        # By then the node waits for the session's record. The Message Expiry Interval is 1 s.
        time.sleep(0.2)
        client.send_bytes(encode_packet(PUBLISH | 2, topic + b"\0\x01\x05\x02\0\0\0\x011"))
        time.sleep(1.5)
    assert [client.receive_packet()[0] for _ in range(2)] == [CONNACK, PUBACK]
    client.close_socket()
    assert swarm.list_records(name) == []
