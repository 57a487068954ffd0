"""Wills and takeovers around outages, restarts, pauses and broken links."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_swarm import cut_links
from known_issues import check_known_issue, known_issue
from overload_retries import retry_overloaded_requests
from paho.mqtt.packettypes import PacketTypes
from raw_client import CONNACK, DISCONNECT, PUBACK, RawClient, encode_connect, encode_packet
from support import ONE_SHOT, build_properties, pause_nodes, wait_until

__all__ = ["retry_overloaded_requests"]

# A sweep follows a restart or an outage within this time.
SWEEP_SECONDS = 8


@pytest.fixture
def connect_many(swarm):
    """Connects clients in parallel. With `will_cell`, each will records its client's ID there."""
    clients = []

    def create_clients(client_ids, node_index=0, will_cell=None):
        def create_client(client_id):
            will = (f"stat/{will_cell}/POWER", client_id) if will_cell else ()
            clients.append(client := RawClient(swarm.get_port(node_index)))
            client.open_session(swarm.token, client_id, is_clean=True, will=will)
            return client

        with ThreadPoolExecutor(32) as executor:
            return list(executor.map(create_client, client_ids))

    yield create_clients
    for client in clients:
        client.close_socket()


def list_client_ids(prefix, count):
    return [f"{prefix}-{index}" for index in range(count)]


def test_settles_wills_whose_node_restarts_during_an_outage(swarm, connect_many):
    swarm.emit_events("wills")
    leaving = connect_many(list_client_ids("leaving", 8), will_cell="wills")
    swarm.kill_nodes(swarm.nodes[1:])
    lost_ids = list_client_ids("lost", 8)
    connect_many(lost_ids, will_cell="wills")
    leaving += connect_many(list_client_ids("brief", 8), will_cell="wills")
    for client in leaving:
        client.send_bytes(encode_packet(DISCONNECT))
        client.close_socket()
    time.sleep(2)
    swarm.kill_nodes(swarm.nodes[:1])
    swarm.restart_nodes(swarm.nodes)
    wait_until(lambda: swarm.send_request("POST", "/v1/cells/recorder/wills/list")[0] == 200)
    wait_until(lambda: set(lost_ids) <= set(swarm.list_records("wills")))
    time.sleep(SWEEP_SECONDS)
    assert sorted(swarm.list_records("wills")) == lost_ids


def test_discards_a_will_that_waits_for_its_cell_at_a_reconnection(swarm, connect_many):
    nodes, client_ids = swarm.nodes[2:5], list_client_ids("sensor", 8)
    name = swarm.find_recorder(lambda replicas: all(node in replicas for node in nodes))
    clients = connect_many([*client_ids, "absent"], will_cell=name)
    swarm.kill_nodes(nodes)
    for client in clients:
        client.close_socket()
    time.sleep(2)
    connect_many(client_ids, will_cell=name)
    swarm.restart_nodes(nodes)
    wait_until(lambda: "absent" in swarm.list_records(name))
    time.sleep(3)
    assert swarm.list_records(name) == ["absent"]


def test_discards_a_will_whose_client_has_moved_during_an_outage_of_its_record(swarm, connect_many):
    nodes, client_ids = swarm.nodes[2:5], list_client_ids("sensor", 32)
    name = swarm.find_recorder(lambda replicas: any(node not in replicas for node in nodes))
    absent_ids = list_client_ids("absent", 32)
    clients = connect_many(client_ids + absent_ids, will_cell=name)
    swarm.kill_nodes(nodes)
    for client in clients:
        client.close_socket()
    connect_many(client_ids, node_index=1, will_cell=name)
    # A will whose record is available may have been submitted before the reconnection.
    time.sleep(2)
    expected = {*swarm.list_records(name), *absent_ids}
    wait_until(lambda: set(absent_ids) <= set(swarm.list_records(name)))
    time.sleep(1)
    assert sorted(swarm.list_records(name)) == sorted(expected)


def test_discards_a_will_whose_client_has_moved_before_closing_its_connection(swarm, connect_many):
    nodes, client_ids = swarm.nodes[2:5], list_client_ids("sensor", 32)
    name = swarm.find_recorder(lambda replicas: any(node not in replicas for node in nodes))
    absent_ids = list_client_ids("absent", 32)
    clients = connect_many(client_ids + absent_ids, will_cell=name)
    swarm.kill_nodes(nodes)
    connect_many(client_ids, node_index=1, will_cell=name)
    for client in clients:
        client.close_socket()
    wait_until(lambda: set(absent_ids) <= set(swarm.list_records(name)))
    time.sleep(1)
    assert sorted(swarm.list_records(name)) == sorted(absent_ids)


@pytest.mark.parametrize("fault", ["pause", "broken_link"])
def test_closes_every_connection_after_a_mass_takeover(swarm, connect_many, fault):
    client_ids, (old_node, new_node) = list_client_ids("relay", 200), swarm.nodes[:2]
    old_clients = connect_many(client_ids)
    if fault == "pause":
        with pause_nodes([old_node]):
            connect_many(client_ids, node_index=1)
        assert [client.receive_packet() for client in old_clients] == [None] * len(client_ids)
    else:
        with cut_links([old_node], [new_node]):
            connect_many(client_ids, node_index=1)
            assert [client.receive_packet() for client in old_clients] == [None] * len(client_ids)


def test_refuses_a_connect_that_waited_while_its_client_connected_elsewhere(swarm, connect_raw):
    with pause_nodes(swarm.nodes[:1]):
        # The socket stays open, as if the client's FIN had been lost.
        old_client = RawClient(swarm.get_port(0))
        old_client.send_bytes(encode_connect(swarm.token, "relay"))
        client = connect_raw("relay", node_index=1)
        time.sleep(1)
    first_byte, (_, return_code) = old_client.receive_packet()
    # A provisional acceptance ends when the record answers.
    assert first_byte == CONNACK and (return_code or old_client.receive_packet() is None)
    old_client.close_socket()
    client.send_publish("relay/sensor/ph/state", 7, qos=1)
    client.expect_acknowledgement(PUBACK)


def test_closes_the_previous_connection_while_the_record_is_unavailable(swarm, connect_many):
    swarm.emit_events("wills")
    old_clients = connect_many(["moved", "stayed"], will_cell="wills")
    with pause_nodes(swarm.nodes[2:]):
        connect_many(["moved"], node_index=1)
        connect_many(["stayed"])
        assert [client.receive_packet() for client in old_clients] == [None, None]
    wait_until(lambda: swarm.read_metric("connections") == 1)
    assert swarm.list_records("wills") == []


def test_ends_the_session_at_a_clean_start_during_a_long_outage(start_swarm):
    def connect_relay(is_clean):
        client = RawClient(swarm.get_port(0))
        client.open_session(swarm.token, "relay", is_clean=is_clean)
        client.close_socket()
        return client.is_session_present

    swarm = start_swarm()
    connect_relay(is_clean=False)
    wait_until(lambda: swarm.read_metric("connections") == 0)
    with swarm.isolate_nodes(swarm.nodes[:2]):
        connect_relay(is_clean=True)
        # Outlasts the timeouts of a write to the record, and of a read of its replicas.
        time.sleep(8)
    wait_until(lambda: swarm.read_metric("connections") == 0)
    assert not connect_relay(is_clean=False)


def queue_dose(swarm, connect_raw):
    """Leaves the client `relay` with a session in which a command waits."""
    swarm.emit_events("relay")
    client = connect_raw("relay")
    client.add_subscription("valve/relay", 1)
    client.close_socket()
    wait_until(lambda: swarm.read_metric("connections") == 0)
    swarm.emit_events("relay", ("open", "DOSE", ONE_SHOT))


@pytest.mark.parametrize("node_index", [0, 1])
def test_reports_no_session_after_a_clean_start_during_an_outage(swarm, connect_raw, node_index):
    queue_dose(swarm, connect_raw)
    with pause_nodes(swarm.nodes[2:]):
        connect_raw("relay", is_clean=True).close_socket()
        client = connect_raw("relay", node_index)
        assert not client.is_session_present
        swarm.kill_nodes([swarm.nodes[1 - node_index]])
    client.add_subscription("cells/recorder/relay/events/marker", 1)
    swarm.emit_events("relay", ("marker", 7, ONE_SHOT))
    assert client.receive_payloads_until("7") == ["7"]


def test_reports_no_session_without_any_replica_of_the_record(swarm, connect_raw):
    def restart_session(client_id):
        connect_raw(client_id, is_clean=True).close_socket()
        return connect_raw(client_id, node_index=1).is_session_present

    # No replica has a record of these clients.
    with pause_nodes(swarm.nodes[2:]), ThreadPoolExecutor(8) as executor:
        assert not any(list(executor.map(restart_session, list_client_ids("relay", 8))))


def test_ends_the_session_at_a_clean_start_whose_node_restarts(swarm, connect_raw):
    queue_dose(swarm, connect_raw)
    with swarm.isolate_nodes(swarm.nodes[:1]):
        connect_raw("relay", is_clean=True)
        swarm.kill_nodes(swarm.nodes[:1])
    swarm.restart_nodes(swarm.nodes[:1])
    wait_until(lambda: swarm.send_request("GET", "/readyz", node=swarm.nodes[0])[0] == 200)
    assert not connect_raw("relay").is_session_present


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_discards_a_will_whose_node_fails_during_an_outage_of_its_record(
    swarm, connect_many, has_reconnected
):
    swarm.emit_events("wills")
    client_ids = list_client_ids("sensor", 8)
    *clients, _ = connect_many([*client_ids, "absent"], will_cell="wills")
    with swarm.isolate_nodes(swarm.nodes[:2]), pause_nodes(swarm.nodes[2:]):
        if has_reconnected:
            swarm.kill_nodes(swarm.nodes[:1])
            clients = connect_many(client_ids, node_index=1)
        for client in clients:
            client.send_bytes(encode_packet(DISCONNECT))
        # This connection ends once its node has stopped waiting for the record.
        connect_many(["marker"], node_index=1)[0].close_socket()
        wait_until(lambda: swarm.read_metric("connections", node_index=1) == 0)
        swarm.kill_nodes(swarm.nodes[:1])
    wait_until(lambda: "absent" in swarm.list_records("wills"))
    time.sleep(SWEEP_SECONDS)
    assert swarm.list_records("wills") == ["absent"]


def test_delays_the_will_of_a_client_that_proves_to_have_no_session(swarm, connect_device):
    def connect_sensor(client_id, will_delay_seconds):
        return connect_device(
            client_id=client_id,
            will=("stat/wills/POWER", client_id),
            will_delay_seconds=will_delay_seconds,
            clean_start=False,
            properties=build_properties(PacketTypes.CONNECT, SessionExpiryInterval=3600),
        )

    swarm.emit_events("wills")
    with pause_nodes(swarm.nodes[2:]):
        devices = []
        for client_id, will_delay_seconds in [("delayed", 600), ("immediate", 0)]:
            devices.append(connect_sensor(client_id, will_delay_seconds))
            # An isolated node would disconnect a client that does not use its connection.
            devices[-1].client.publish("unrouted")
    for device in devices:
        device.wait_for_disconnection()
    wait_until(lambda: "immediate" in swarm.list_records("wills"))
    time.sleep(SWEEP_SECONDS)
    assert swarm.list_records("wills") == ["immediate"]


@known_issue("the other side of a partition resumes a session that a clean start has ended")
def test_known_issue_reports_no_session_after_a_clean_start_at_a_cut_off_node(swarm, connect_raw):
    queue_dose(swarm, connect_raw)
    with swarm.isolate_nodes(swarm.nodes[:1]):
        connect_raw("relay", is_clean=True).close_socket()
        client = connect_raw("relay", node_index=1)
    check_known_issue(not client.is_session_present, "CONNACK reports the ended session")


@known_issue("a will runs while its client is connected to a node that is cut off")
def test_known_issue_discards_the_will_at_a_reconnection_to_a_cut_off_node(swarm, connect_many):
    swarm.emit_events("wills")
    (client,) = connect_many(["sensor"], node_index=1, will_cell="wills")
    with swarm.isolate_nodes(swarm.nodes[:1]):
        connect_many(["sensor"])
        client.close_socket()
        deadline = time.monotonic() + 20
        wait_until(lambda: swarm.list_records("wills") or time.monotonic() > deadline)
        wills = swarm.list_records("wills")
        assert wills in ([], ["sensor"])
        check_known_issue(wills == [], "the discarded will ran")


@known_issue("a will runs after a DISCONNECT that its failed node has not stored")
def test_known_issue_discards_the_will_at_a_disconnect_to_a_cut_off_node(swarm, connect_many):
    swarm.emit_events("wills")
    client, _ = connect_many(["disconnected", "silent"], will_cell="wills")
    with swarm.isolate_nodes(swarm.nodes[:1]):
        client.send_bytes(encode_packet(DISCONNECT))
        wait_until(lambda: "silent" in swarm.list_records("wills"))
        deadline = time.monotonic() + 20
        wait_until(lambda: len(swarm.list_records("wills")) > 1 or time.monotonic() > deadline)
        wills = sorted(swarm.list_records("wills"))
        assert wills in (["silent"], ["disconnected", "silent"])
        check_known_issue(wills == ["silent"], "the discarded will ran")
