"""The order of PUBACKs while one of a client's cells does not answer."""

import time

import pytest
from raw_client import PUBACK, PUBREC
from support import pause_nodes, run_swarm
from test_node_failures import create_cells

STALL_SECONDS = 1
MIN_IGNORED_SECONDS = 5


@pytest.fixture
def swarm(tmp_path):
    with run_swarm(tmp_path, node_count=7) as swarm:
        yield swarm


def send_reading(client, name, packet_id, qos=1, **options):
    client.send_publish(f"{name}/sensor/ph/state", packet_id, qos, packet_id, **options)


def add_pair_routes(swarm):
    for capture in ["first", "second"]:
        route = f"{capture} --topic pair/{{first}}/{{second}} --method record"
        swarm.run_command(f"route add {route} --cell recorder/{{{capture}}}")


def test_passes_a_slow_publish_early_unless_it_has_the_same_cell(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    (available_name, *_), (unavailable_name, *_) = create_cells(swarm, failed_nodes)
    add_pair_routes(swarm)
    clients = [connect_raw(f"gateway-{index}", is_clean=True) for index in range(6)]

    def time_second_acknowledgement(client, first_topic):
        start_time = time.monotonic()
        client.send_publish(first_topic, 1, qos=1, packet_id=1)
        send_reading(client, available_name, 2)
        client.expect_acknowledgement(PUBACK, 2)
        return time.monotonic() - start_time

    with pause_nodes(failed_nodes):
        # The first attempts may wait for a failover of the available cell.
        topic = f"{unavailable_name}/sensor/ph/state"
        durations = [time_second_acknowledgement(client, topic) for client in clients[1:]]
        assert min(durations) < STALL_SECONDS
        topic = f"pair/{unavailable_name}/{available_name}"
        assert time_second_acknowledgement(clients[0], topic) >= STALL_SECONDS


def test_repeats_acknowledgements_for_a_client_that_ignores_them_out_of_order(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    (available_name, *_), (unavailable_name, *_) = create_cells(swarm, failed_nodes)
    client = connect_raw("esp", is_clean=True)
    with pause_nodes(failed_nodes):
        send_reading(client, unavailable_name, 1)
        send_reading(client, available_name, 2)
        client.expect_acknowledgement(PUBACK, 2)
        # This resend has crossed its PUBACK, and gets no other.
        send_reading(client, available_name, 2, is_duplicate=True)
        client.exchange_ping()
    client.expect_acknowledgement(PUBACK, 1)
    send_reading(client, available_name, 3)
    client.expect_acknowledgement(PUBACK, 3)
    # Like espMqttClient, the client has accepted only the PUBACK of its oldest publish.
    time.sleep(MIN_IGNORED_SECONDS)
    for packet_id in [2, 3]:
        send_reading(client, available_name, packet_id, is_duplicate=True)
        client.expect_acknowledgement(PUBACK, packet_id)
    with pause_nodes(failed_nodes):
        send_reading(client, unavailable_name, 4)
        send_reading(client, available_name, 5)
        time.sleep(2 * STALL_SECONDS)
    for packet_id in [4, 5]:
        client.expect_acknowledgement(PUBACK, packet_id)
    assert swarm.list_records(available_name) == [2, 3, 5]


def test_keeps_the_order_of_a_cell_behind_a_stalled_publish_of_another(swarm, connect_raw):
    failed_nodes = swarm.nodes[2:5]
    (available_name, *_), (stalled_name, slow_name, *_) = create_cells(swarm, failed_nodes)
    add_pair_routes(swarm)
    client = connect_raw("gateway", is_clean=True)
    with pause_nodes(failed_nodes):
        send_reading(client, stalled_name, 1)
        send_reading(client, available_name, 2)
        client.expect_acknowledgement(PUBACK, 2)
        time.sleep(STALL_SECONDS)
        start_time = time.monotonic()
        client.send_publish(f"pair/{slow_name}/{available_name}", 3, qos=1, packet_id=3)
        send_reading(client, available_name, 4)
        client.expect_acknowledgement(PUBACK, 4)
        assert time.monotonic() - start_time >= STALL_SECONDS


@pytest.mark.parametrize(("slow_qos", "passing_qos"), [(2, 1), (1, 2), (2, 2)])
def test_repeats_ignored_acknowledgements_beside_qos_2(swarm, connect_raw, slow_qos, passing_qos):
    """espMqttClient compares each PUBACK and PUBREC with its oldest publish, of either QoS."""
    failed_nodes = swarm.nodes[2:5]
    (available_name, *_), (unavailable_name, *_) = create_cells(swarm, failed_nodes)
    client = connect_raw("esp", is_clean=True)
    packet_types = {1: PUBACK, 2: PUBREC}
    with pause_nodes(failed_nodes):
        send_reading(client, unavailable_name, 1, slow_qos)
        send_reading(client, available_name, 2, passing_qos)
        client.expect_acknowledgement(packet_types[passing_qos], 2)
    client.expect_acknowledgement(packet_types[slow_qos], 1)
    send_reading(client, available_name, 3)
    client.expect_acknowledgement(PUBACK, 3)
    time.sleep(MIN_IGNORED_SECONDS)
    for packet_id, qos in [(2, passing_qos), (3, 1)]:
        send_reading(client, available_name, packet_id, qos, is_duplicate=True)
        client.expect_acknowledgement(packet_types[qos], packet_id)
    with pause_nodes(failed_nodes):
        send_reading(client, unavailable_name, 4, slow_qos)
        send_reading(client, available_name, 5, passing_qos)
        time.sleep(2 * STALL_SECONDS)
    for packet_id, qos in [(4, slow_qos), (5, passing_qos)]:
        client.expect_acknowledgement(packet_types[qos], packet_id)
    assert swarm.list_records(available_name) == [2, 3, 5]
