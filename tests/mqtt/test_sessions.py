"""Persistent sessions and wills, without node failures."""

import socket
import time

import pytest
from paho.mqtt.packettypes import PacketTypes
from raw_client import PUBCOMP, PUBREC, PUBREL
from support import ONE_SHOT, build_properties, wait_until


def build_expiry(seconds):
    return build_properties(PacketTypes.CONNECT, SessionExpiryInterval=seconds)


def test_applies_a_resent_qos_2_publish_once_and_a_reused_packet_id_again(swarm, connect_raw, name):
    topic, payload = f"tele/{name}/SENSOR", '{"AM2301": {"Humidity": 1, "Temperature": 2}}'
    for node_index in [0, 0, 1]:
        client = connect_raw(name, node_index)
        client.send_publish(topic, payload, qos=2, is_duplicate=client.is_session_present)
        client.expect_acknowledgement(PUBREC)
    client.send_acknowledgement(PUBREL)
    client.expect_acknowledgement(PUBCOMP)
    assert swarm.list_records(name) == [1, 2]
    client = connect_raw(name, node_index=2)
    client.send_publish(topic, payload, qos=2, is_duplicate=True)
    client.expect_acknowledgement(PUBREC)
    assert swarm.list_records(name) == [1, 2, 1, 2]


@pytest.mark.parametrize("qos", [1, 2])
@pytest.mark.parametrize("is_cross_cell", [False, True], ids=["one_cell", "cross_cell"])
def test_queues_one_shot_commands_for_an_absent_client(
    swarm, connect_raw, name, qos, is_cross_cell
):
    swarm.emit_events(name, (name, "before the subscription", ONE_SHOT))
    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/{'+' if is_cross_cell else name}/events/{name}", qos)
    for node_index, values in [(1, range(100)), (2, range(100, 103))]:
        client.close_socket()
        wait_until(lambda index=node_index: swarm.read_metric("connections", index - 1) == 0)
        swarm.emit_events(name, *[(name, value, ONE_SHOT) for value in values])
        client = connect_raw(name, node_index)
        assert client.is_session_present
        assert client.receive_payloads_until(str(values[-1])) == [str(value) for value in values]


def test_resends_an_unacknowledged_command_with_its_packet_id(swarm, connect_raw, name):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 1)
    swarm.emit_events(name, ("open", "PULSE", ONE_SHOT))
    first = client.receive_publish()
    second = connect_raw(name, node_index=1).receive_publish()
    assert (second.payload, second.packet_id) == ("PULSE", first.packet_id)
    assert (first.is_duplicate, second.is_duplicate) == (False, True)


@pytest.mark.parametrize("qos", [0, 1, 2])
def test_never_resends_a_superseded_value(swarm, connect_raw, name, qos):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", qos)
    swarm.emit_events(name, ("open", "OPEN"))
    assert client.receive_publish().payload == "OPEN"
    client.close_socket()
    swarm.emit_events(name, ("open", "HALF"), ("close", "CLOSE"))
    assert connect_raw(name, node_index=1).receive_publish().payload == "CLOSE"


def test_never_sends_an_expired_command(swarm, connect_raw, name):
    expiring = {**ONE_SHOT, "expiresInMs": 2000}
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", 1)
    swarm.emit_events(name, ("open", "SENT", expiring))
    assert client.receive_publish().payload == "SENT"
    client.close_socket()
    swarm.emit_events(name, ("open", "QUEUED", expiring), ("open", "PERMANENT", ONE_SHOT))
    time.sleep(2)
    assert connect_raw(name, node_index=1).receive_publish().payload == "PERMANENT"


def test_discards_the_session_at_a_clean_start(swarm, connect_raw, name):
    connect_raw(name).add_subscription(f"valve/{name}", 1)
    assert not connect_raw(name, node_index=1, is_clean=True).is_session_present
    swarm.emit_events(name, ("open", "OPEN"), ("pump", {"on": True}))
    client = connect_raw(name, node_index=2)
    assert not client.is_session_present
    client.add_subscription(f"cmnd/{name}/POWER", 1)
    assert client.receive_publish().payload == "ON"


@pytest.mark.parametrize(("expiry_seconds", "expected"), [(1, False), (60, True)])
def test_ends_the_session_at_its_expiry(swarm, connect_device, name, expiry_seconds, expected):
    options = {"client_id": name, "clean_start": False, "properties": build_expiry(expiry_seconds)}
    connect_device(**options).close_connection()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    time.sleep(1.5)
    assert connect_device(node_index=1, **options).is_session_present == expected


@pytest.mark.parametrize("reconnects", [False, True])
def test_delays_the_will_and_discards_it_on_reconnection(swarm, connect_device, name, reconnects):
    options = {"client_id": name, "clean_start": False, "properties": build_expiry(60)}
    device = connect_device(will=(f"tele/{name}/LWT", "Offline"), will_delay_seconds=3, **options)
    start_time = time.monotonic()
    device.client.socket().shutdown(socket.SHUT_RDWR)
    wait_until(lambda: swarm.read_metric("connections") == 0)
    if reconnects:
        connect_device(node_index=1, **options)
        time.sleep(4)
        assert swarm.list_records(name) == []
    else:
        wait_until(lambda: swarm.list_records(name) == ["Offline"])
        assert time.monotonic() - start_time >= 3


@pytest.mark.parametrize("qos", [1, 2])
def test_delivers_a_command_that_a_current_value_follows_at_once(swarm, connect_raw, name, qos):
    client = connect_raw(name)
    client.add_subscription(f"valve/{name}", qos)
    swarm.emit_events(name, ("open", "PULSE", ONE_SHOT), ("close", "OFF"))
    assert client.receive_payloads_until("OFF") == ["PULSE", "OFF"]


@pytest.mark.parametrize(("missed_count", "expected_gap_count"), [(1, 0), (300, 1)])
def test_reports_a_gap_across_cells_only_if_events_are_lost(
    swarm, connect_raw, name, missed_count, expected_gap_count
):
    def emit_values(values):
        for start in range(0, len(values), 100):
            swarm.emit_events(
                name, *[(name, value, ONE_SHOT) for value in values[start : start + 100]]
            )
        return str(values[-1])

    client = connect_raw(name)
    client.add_subscription(f"cells/recorder/+/events/{name}", 2)
    client.receive_payloads_until(emit_values(range(300)))
    client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    last_payload = emit_values(range(300, 300 + missed_count))
    connect_raw(name).receive_payloads_until(last_payload)
    assert swarm.count_drops(name)["event_gap"] == expected_gap_count


def test_never_reuses_the_packet_id_of_an_unreleased_exchange(swarm, connect_raw, name):
    client, held_ids = connect_raw(name), set()
    client.add_subscription(f"valve/{name}", 2)
    for round_index in range(6):
        swarm.emit_events(name, *[("open", value, ONE_SHOT) for value in range(4)])
        for publish in [client.receive_publish() for _ in range(4)]:
            assert publish.packet_id not in held_ids
            held_ids |= {publish.packet_id} if publish.qos == 2 else set()
        client.close_socket()
        wait_until(lambda: swarm.read_metric("connections") == 0)
        swarm.emit_events(name, ("close", round_index))
        # The second connection finds no delivery in the record, so its packet IDs start again.
        for _ in range(2):
            client = connect_raw(name)
            assert client.receive_payloads_until(str(round_index)) == [str(round_index)]
    assert len(held_ids) == 16
