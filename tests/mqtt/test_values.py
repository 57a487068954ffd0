"""Current values are state, and their fallbacks need no handler and no majority."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from paho.mqtt.packettypes import PacketTypes
from raw_client import PUBACK, PUBREC
from support import ONE_SHOT, build_properties, pause_nodes, run_swarm


@pytest.fixture(scope="module")
def swarm(tmp_path_factory):
    with run_swarm(tmp_path_factory.mktemp("cluster")) as swarm:
        yield swarm


def build_dose(lifetime_ms):
    return ("pump", {"on": True}, {"expiresInMs": lifetime_ms, "fallback": {"on": False}})


@pytest.mark.parametrize("qos", [0, 1, 2])
@pytest.mark.parametrize("is_cross_cell", [False, True], ids=["one_cell", "cross_cell"])
def test_sends_the_current_value_at_each_resumption(swarm, connect_raw, name, qos, is_cross_cell):
    swarm.emit_events(name, (name, 7))
    client = connect_raw(name)
    client.send_subscribe([f"cells/recorder/{'+' if is_cross_cell else name}/events/{name}"], qos)
    assert all(client.receive_packet() for _ in ["SUBACK", "PUBLISH"])
    for node_index in [1, 2]:
        client = connect_raw(name, node_index)
        publish = client.receive_publish()
        assert (publish.payload, publish.qos) == ("7", min(qos, 1))
        if publish.qos:
            client.send_acknowledgement(PUBACK, publish.packet_id)


def test_sends_a_fallback_through_its_route_at_the_expiry(swarm, connect_device, name):
    device = connect_device()
    device.add_subscription(f"cmnd/{name}/POWER")
    start_time = time.monotonic()
    swarm.emit_events(name, build_dose(2000))
    assert device.receive_payloads(2) == ["ON", "OFF"]
    assert time.monotonic() - start_time >= 1.5


def test_sends_no_fallback_after_a_newer_value_or_an_unsubscribe(swarm, connect_device, name):
    device = connect_device()
    for cell in [name, f"{name}-other"]:
        device.add_subscription(f"cmnd/{cell}/POWER")
    swarm.emit_events(name, build_dose(3000), build_dose(60_000))
    swarm.emit_events(f"{name}-other", build_dose(3000))
    assert device.receive_payloads(3) == ["ON"] * 3
    device.client.unsubscribe(f"cmnd/{name}-other/POWER")
    time.sleep(3.2)
    swarm.emit_events(name, ("pump", {"on": "END"}))
    assert device.receive_payloads(1) == ["END"]


def test_sends_a_fallback_to_a_client_whose_window_is_full(swarm, connect_device, name):
    device = connect_device(properties=build_properties(PacketTypes.CONNECT, ReceiveMaximum=1))
    device.client.manual_ack_set(True)
    device.add_subscription(f"cmnd/{name}/POWER")
    swarm.emit_events(name, build_dose(2000))
    assert device.receive_payloads(2) == ["ON", "OFF"]


def test_resumes_a_wildcard_session_after_20000_topics_have_changed(swarm, connect_raw, name):
    token = swarm.run_command(f"token create {name} --scope read --cell recorder/{name}-*")["token"]
    client = connect_raw(name, token=token)
    client.add_subscription("cells/recorder/+/events/#", 2)
    client.close_socket()
    events = [(f"relay-{index}", 0) for index in range(200)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: swarm.emit_events(f"{name}-{index}", *events), range(100)))
    client, topics = connect_raw(name, 1, token), set()
    while len(topics) < 20_000:
        publish = client.receive_publish()
        client.send_acknowledgement(PUBACK, publish.packet_id)
        topics.add(publish.topic)


def test_sends_a_fallback_but_releases_no_command_without_a_majority(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"cmnd/{name}/POWER", 2)
    client.add_subscription(f"valve/{name}", 2)
    swarm.emit_events(name, build_dose(3000), ("open", "PULSE", ONE_SHOT))
    value, command = client.receive_publish(), client.receive_publish()
    assert (value.payload, value.qos, command.qos) == ("ON", 1, 2)
    with pause_nodes(swarm.nodes[1:]):
        client.send_acknowledgement(PUBREC, command.packet_id)
        assert client.receive_publish().payload == "OFF"


def test_sends_a_fallback_early_before_an_isolated_node_disconnects(swarm, connect_raw, name):
    swarm.emit_events(name, build_dose(600_000))
    client = connect_raw(name, is_clean=True)
    client.add_subscription(f"cmnd/{name}/POWER", 0)
    assert client.receive_publish().payload == "ON"
    with pause_nodes(swarm.nodes[1:]):
        assert client.receive_publish().payload == "OFF"
        assert client.receive_packet() is None
