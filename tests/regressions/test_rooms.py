"""Zones that are cut off from each other keep serving their cells and devices."""

import contextlib
import functools
import itertools
import json
import random
import time

import paho.mqtt.client as mqtt
import pytest
from device_history import (
    CELLS,
    Recorder,
    build_route_command,
    count_missing_doses,
    create_devices,
    has_last_value,
    list_violations,
    read_reports,
    start_threads,
    test_checker_finds_each_violation,
)
from fault_swarm import FaultSwarm
from known_issues import check_known_issue, known_issue
from raw_client import DISCONNECT, PUBACK, SUBACK, decode_publish, encode_packet, encode_strings
from support import ONE_SHOT, pause_nodes, wait_until
from test_delivery_faults import UNSUBACK, UNSUBSCRIBE, map_concurrently, wait_for_record
from test_resumption_cancels_commands import expect_payloads

__all__ = ["test_checker_finds_each_violation"]

ZONES = ["zone-1", "zone-2", "zone-3"]
CLIENT_IDS = [f"relay-{index}" for index in range(12)]
CONTROLLER_SOURCE = """
export const readOnly = ["read"];
const increment = (cell, key) => cell.state.put(key, (cell.state.get(key) ?? 0) + 1);
export default {
  start(cell) {
    cell.setTimer("tick", { periodMs: 500 });
  },
  tick(cell) {
    increment(cell, "tickCount");
  },
  schedule(cell, delayMs) {
    cell.setTimer("ring", { at: Date.now() + delayMs });
  },
  ring(cell) {
    increment(cell, "ringCount");
  },
  measure(cell, number) {
    cell.send("recorder/bed-0", "emit", [["dose", number, { retain: false }]]);
    cell.send("recorder/office", "record", number);
  },
  read(cell, key) {
    return cell.state.get(key) ?? 0;
  },
};
"""


@pytest.fixture
def swarm(start_swarm):
    """The cells `bed-*` are in the first zone, and `recorder/office` is in the second."""
    # The site evicts the nodes of a zone that is cut off.
    flags = ["--log-format=json", "--grace-period-seconds=5"]
    swarm = start_swarm(*flags, node_count=15, zone_count=len(ZONES))
    swarm.run_command("placement add beds --cell recorder/bed-* --zone zone-1")
    swarm.run_command("placement add office --cell recorder/office --zone zone-2")
    for name in ["dose", "feed", "rinse", "level"]:
        swarm.run_command(build_route_command(name))
    for cell in [*CELLS, "office"]:
        swarm.emit_events(cell)
    return swarm


def select_zone(swarm, zone):
    """Returns a view of `swarm` that has only the nodes of `zone`."""
    nodes = [node for node in swarm.nodes if node["zone"] == zone]
    view = FaultSwarm({"token": swarm.token, "nodes": nodes}, swarm.directory)
    view.processes = swarm.processes
    return view


def list_indexes(swarm, zone):
    return [index for index, node in enumerate(swarm.nodes) if node["zone"] == zone]


@contextlib.contextmanager
def cut_off_zones(swarm, zones):
    """Returns when each node of `zones` sees no live member outside its own."""

    def has_seen_cut(node):
        members = swarm.send_request("GET", "/v1/members", node=node)[1]["members"]
        return all(other["zone"] == node["zone"] for other in members if other["status"] == "alive")

    with contextlib.ExitStack() as cuts:
        for zone in zones:
            cuts.enter_context(swarm.isolate_nodes(select_zone(swarm, zone).nodes))
        wait_until(lambda: all(has_seen_cut(node) for node in swarm.nodes if node["zone"] in zones))
        yield


def reboot_nodes(room, nodes):
    room.kill_nodes(nodes)
    room.restart_nodes(nodes)
    wait_until(lambda: all(room.send_request("GET", "/readyz", node=n)[0] == 200 for n in nodes))


def test_devices_execute_each_command_once_while_their_zone_is_cut_off(swarm):
    def emit_while(action):
        """Emits events during `action`, until each cell has 6 more and all have arrived."""
        expected_counts = {cell: len(names) + 6 for cell, names in recorder.emitted.items()}
        recorder.has_faults = True
        emitters = start_threads(recorder.run_cell, CELLS)
        action()
        wait_until(lambda: all(len(recorder.emitted[c]) >= expected_counts[c] for c in CELLS))
        recorder.has_faults = False
        wait_until(lambda: not any(thread.is_alive() for thread in emitters))
        pairs = list(itertools.product(devices, recorder.emitted.items()))
        wait_until(lambda: all(has_last_value(device, *item) for device, item in pairs))

    room = select_zone(swarm, ZONES[0])
    recorder, devices = Recorder(room), create_devices()
    start_threads(recorder.run_device, devices)
    try:
        wait_until(lambda: all(device.is_subscribed for device in devices))
        for cell in CELLS:
            recorder.emit_events(cell, ["dose", "level"], random.Random(0))
        emit_while(lambda: None)
        with cut_off_zones(swarm, ZONES[:1]):
            emit_while(lambda: reboot_nodes(room, room.nodes[:1]))
            emit_while(lambda: reboot_nodes(room, room.nodes))
        emit_while(lambda: None)
    finally:
        recorder.is_running = False
    assert list_violations(devices, recorder.emitted, read_reports(swarm)) == []
    sessions = [device for device in devices if device.is_persistent and not device.group]
    for device, item in itertools.product(sessions, recorder.emitted.items()):
        assert count_missing_doses([device], *item) == 0, (device.client_id, item[0])


def test_a_control_loop_continues_while_every_zone_is_cut_off(swarm, connect_device, connect_raw):
    def read_count(key):
        return room.call_method("controller/main", "read", key)

    def create_cell(index):
        path, headers = f"/v1/cells/controller/{index}/schedule", {"Cell-Timeout-Ms": 1000}
        status, body = room.send_request("POST", path, "1", headers)
        return status, (body or {}).get("error")

    def measure_level(number):
        topic = f"sensor/main/probe/{number}"
        assert not sensor.publish_message(topic, number).is_failure
        for relay in relays:
            assert relay.receive_payloads(1) == [str(number)]

    swarm.deploy_source("controller", CONTROLLER_SOURCE)
    swarm.run_command("placement add controllers --cell controller/* --zone zone-1")
    swarm.run_command(
        "route add sensor --topic sensor/{id}/{sender}/{sequence} --cell controller/{id} "
        "--method measure"
    )
    token = swarm.run_command("token create sensors --scope call --type controller")["token"]
    swarm.call_method("controller/main", "start")
    room, office = (select_zone(swarm, zone) for zone in ZONES[:2])
    first, second = list_indexes(swarm, ZONES[0])[:2]
    sensor = connect_device(first, token, client_id="probe")
    relays = [
        connect_device(first, protocol=mqtt.MQTTv311, client_id=f"relay-{index}")
        for index in range(3)
    ]
    topic_filters = ["out/bed-0/#", "out/+/dose", "$share/a/out/bed-0/#"]
    for relay, text in zip(relays, topic_filters, strict=True):
        relay.add_subscription(text, 2)
    # A filter of another zone's cell must not end the connection.
    relays[0].add_subscription("out/office/#")
    valve = connect_device(first, client_id="valve")
    valve.add_subscription("out/bed-1/level")
    swarm.emit_events("bed-1", ("level", 1, {"expiresInMs": 600_000, "fallback": 0}))
    measure_level(1)
    wait_until(lambda: office.list_records("office") == [1])

    with cut_off_zones(swarm, ZONES):
        tick_count = read_count("tickCount")
        room.call_method("controller/main", "schedule", 1000)
        measure_level(2)
        # A resend through another board takes no second effect.
        sensor = connect_device(second, token, client_id="probe")
        sensor.publish_message("sensor/main/probe/2", 2)
        relays.append(connect_device(second, client_id="monitor"))
        relays[-1].add_subscription("out/+/dose", 2)
        measure_level(3)
        wait_until(lambda: read_count("tickCount") > tick_count and read_count("ringCount") == 1)

        room.emit_events("bed-1", ("level", 2, {"expiresInMs": 1000, "fallback": -1}))
        assert valve.receive_payloads(3) == ["1", "2", "-1"]
        office.call_method("recorder/office", "record", "local")

        lost = connect_raw("lost", second, is_clean=True, will=("tele/bed-2/LWT", '"offline"'))
        lost.close_socket()
        gateway = connect_raw("gateway", second, is_clean=True)
        gateway.send_publish("unrouted/topic", 0, qos=1)
        status, body = room.send_request(
            "POST", "/v1/cells/recorder/office/record", "0", {"Cell-Timeout-Ms": 1000}
        )
        assert (status, body["error"]) == (503, "unavailable")
        # Some zone may have a majority of the directory cell of a single name.
        results = map_concurrently(create_cell, range(24))
        assert (503, "unavailable") in results
        assert set(results) <= {(200, None), (503, "unavailable")}
        gateway.expect_acknowledgement(PUBACK)
        wait_until(lambda: room.list_records("bed-2") == ["offline"])
        measure_level(4)
        assert all(device.callbacks["disconnect"].empty() for device in [*relays, valve])

        for relay in relays:
            relay.close_connection()
        reboot_nodes(room, room.nodes)
        sensor = connect_device(first, token, client_id="probe")
        relays = [connect_device(second, client_id="monitor")]
        relays[0].add_subscription("out/+/dose", 2)
        measure_level(5)
        tick_count = read_count("tickCount")
        wait_until(lambda: read_count("tickCount") > tick_count)

    measure_level(6)
    wait_until(lambda: 6 in office.list_records("office"))
    # The refused call may have taken effect since.
    records = [record for record in office.list_records("office") if record]
    assert records == [1, "local", 2, 3, 4, 5, 6]


def test_the_site_runs_the_will_of_a_failed_board_but_none_of_a_cut_off_zone(swarm, connect_raw):
    def connect_relay(client_id, index):
        return connect_raw(client_id, index, will=("tele/office/LWT", json.dumps(client_id)))

    office = select_zone(swarm, ZONES[1])
    relays = [connect_relay(id, list_indexes(swarm, ZONES[0])[0]) for id in CLIENT_IDS]
    failed_index = list_indexes(swarm, ZONES[2])[0]
    for index in range(len(CLIENT_IDS)):
        connect_relay(f"failed-{index}", failed_index)
    with cut_off_zones(swarm, ZONES[:1]):
        swarm.kill_nodes([swarm.nodes[failed_index]])
        wait_until(lambda: office.list_records("office"))
    wait_until(lambda: len(office.list_records("office")) >= len(CLIENT_IDS))
    assert all(record.startswith("failed-") for record in office.list_records("office"))
    for relay in relays:
        relay.exchange_ping()


def test_a_disconnect_in_a_cut_off_zone_discards_the_will_through_a_reboot(swarm, connect_raw):
    def connect_relay(client_id):
        will = "tele/bed-2/LWT", json.dumps(client_id)
        return connect_raw(client_id, list_indexes(swarm, ZONES[0])[0], will=will)

    room, lost_ids = select_zone(swarm, ZONES[0]), [f"lost-{id}" for id in CLIENT_IDS]
    relays = [connect_relay(client_id) for client_id in [*CLIENT_IDS, *lost_ids]]
    map_concurrently(wait_for_record, relays)
    with cut_off_zones(swarm, ZONES[:1]):
        for relay in relays[: len(CLIENT_IDS)]:
            relay.send_bytes(encode_packet(DISCONNECT))
        for relay in relays[: len(CLIENT_IDS)]:
            assert relay.socket.recv(1) == b""
        reboot_nodes(room, room.nodes)
    wait_until(lambda: set(lost_ids) <= set(room.list_records("bed-2")))
    assert sorted(room.list_records("bed-2")) == sorted(lost_ids)


def test_sessions_resume_without_a_subscribe_after_a_reboot_of_their_cut_off_zone(
    swarm, connect_raw
):
    def subscribe_client(client_id, topic_filter, index):
        client = connect_raw(client_id, index)
        client.add_subscription(topic_filter, 2)
        return client

    def resume_sessions(client_ids, index):
        clients = map_concurrently(lambda id: connect_raw(id, index), client_ids)
        assert all(client.is_session_present for client in clients)
        return clients

    room, indexes = select_zone(swarm, ZONES[0]), list_indexes(swarm, ZONES[0])
    new_ids, ended_ids, moved_ids = (
        [f"{prefix}-{id}" for id in CLIENT_IDS] for prefix in ["new", "ended", "moved"]
    )
    for client_id, text in zip(CLIENT_IDS, itertools.cycle(["out/bed-0/#", "out/+/#"])):
        subscribe_client(client_id, text, indexes[0]).close_socket()
    for client_id in [*ended_ids, *moved_ids]:
        subscribe_client(client_id, "out/+/dose", indexes[0]).close_socket()
    for client in resume_sessions(moved_ids, list_indexes(swarm, ZONES[1])[0]):
        client.send_bytes(encode_packet(UNSUBSCRIBE, b"\0\1" + encode_strings("out/+/dose")))
        client.expect_acknowledgement(UNSUBACK)
        client.close_socket()

    with cut_off_zones(swarm, ZONES[:1]):
        map_concurrently(lambda id: connect_raw(id, indexes[1], is_clean=True), ended_ids)
        map_concurrently(lambda id: subscribe_client(id, "out/bed-0/#", indexes[1]), new_ids)
        room.kill_nodes(room.nodes[1:2])
        room.emit_events("bed-0", ("dose", 1, ONE_SHOT), ("dose", 2, ONE_SHOT), ("level", 3))
        reboot_nodes(room, room.nodes)
        clients = resume_sessions([*CLIENT_IDS, *new_ids], indexes[2])
        expect_payloads(clients, "1", "2", "3")
        ended = map_concurrently(lambda id: connect_raw(id, indexes[2]), ended_ids)
        assert not any(client.is_session_present for client in ended)
        moved = map_concurrently(
            lambda id: subscribe_client(id, "out/bed-0/level", indexes[2]), moved_ids
        )
        expect_payloads(moved, "3")

    # A QoS 2 publish waits until the record has every filter.
    map_concurrently(wait_for_record, clients)
    for client in clients:
        client.close_socket()
    room.emit_events("bed-0", ("dose", 4, ONE_SHOT), ("level", 5))
    clients = resume_sessions([*CLIENT_IDS, *new_ids], list_indexes(swarm, ZONES[2])[0])
    expect_payloads(clients, "4", "5")


def test_an_open_exchange_cancels_no_command_when_a_session_resumes_in_a_cut_off_zone(
    swarm, connect_raw
):
    room, index = select_zone(swarm, ZONES[0]), list_indexes(swarm, ZONES[0])[0]
    clients = [connect_raw(client_id, index) for client_id in CLIENT_IDS]
    for client, cell, name in itertools.product(clients, CELLS[:2], ["dose", "level"]):
        client.add_subscription(f"out/{cell}/{name}", 2)
    map_concurrently(wait_for_record, clients)
    # Without its record, a connection withholds each `rinse` for 3 s, and all that follows it.
    room.emit_events("bed-0", ("rinse", 0, ONE_SHOT), ("dose", 1, ONE_SHOT))
    for client in clients:
        assert client.receive_publish().payload == "1"
        client.close_socket()
    with cut_off_zones(swarm, ZONES[:1]):
        room.emit_events("bed-1", ("rinse", 0, ONE_SHOT), ("dose", 2, ONE_SHOT), ("level", 3))
        clients = map_concurrently(lambda id: connect_raw(id, index), CLIENT_IDS)
        # The end of that wait and the timeout of the value then fall into one poll.
        time.sleep(2.5)
        with pause_nodes([swarm.nodes[index]]):
            time.sleep(0.7)
        histories = map_concurrently(
            lambda client: client.receive_payloads_until("1", "3"), clients
        )
    assert [sorted(history) for history in histories] == [["1", "2", "3"]] * len(clients)


def test_resends_use_up_no_packet_ids_in_a_cut_off_zone(swarm, connect_raw):
    def resend_dose(client_index, number):
        """Ends a connection between the PUBLISH and the PUBREC. Returns the packet ID."""
        dose = clients[client_index].receive_publish()
        assert (dose.payload, dose.qos) == (str(number), 2)
        clients[client_index].close_socket()
        client = clients[client_index] = connect_raw(client_ids[client_index], indexes[number % 5])
        assert client.receive_payloads_until(unreleased_ids=[dose.packet_id]) == []
        return dose.packet_id

    room, indexes = select_zone(swarm, ZONES[0]), list_indexes(swarm, ZONES[0])
    client_ids, packet_ids = CLIENT_IDS[:6], []
    for client_id, text in zip(client_ids, itertools.cycle(["out/bed-0/dose", "out/+/dose"])):
        # More changes of the zone than the record has spare blocks for, unless it gets them back.
        for zone in ZONES[::-1] * 4:
            client = connect_raw(client_id, list_indexes(swarm, zone)[0])
            client.add_subscription(text, 2)
            for _ in range(3):
                wait_for_record(client)
            client.close_socket()
    clients = [connect_raw(client_id, indexes[0]) for client_id in client_ids]
    with cut_off_zones(swarm, ZONES[:1]):
        for number in range(17):
            room.emit_events("bed-0", ("dose", number, ONE_SHOT))
            resend = functools.partial(resend_dose, number=number)
            packet_ids += enumerate(map_concurrently(resend, range(len(clients))))
    assert len(set(packet_ids)) == len(packet_ids)


def test_a_wildcard_that_leaves_at_its_suback_has_packet_ids_in_its_cut_off_zone(
    swarm, connect_raw
):
    room, index = select_zone(swarm, ZONES[0]), list_indexes(swarm, ZONES[0])[0]
    for client_id in CLIENT_IDS:
        client = connect_raw(client_id, index)
        wait_for_record(client)
        client.add_subscription("out/+/dose", 2)
        client.close_socket()
    with cut_off_zones(swarm, ZONES[:1]):
        room.emit_events("bed-0", ("dose", 1, ONE_SHOT))
        clients = map_concurrently(lambda id: connect_raw(id, index), CLIENT_IDS)
        assert [client.receive_publish().qos for client in clients] == [2] * len(clients)


def test_a_session_that_resumes_while_its_zone_has_no_majority_regains_its_filters(
    swarm, connect_raw
):
    def receive_level(client_index):
        """A client that is disconnected connects again, and does not subscribe."""
        with contextlib.suppress(ConnectionResetError):
            while packet := clients[client_index].receive_packet():
                if packet[0] != SUBACK:
                    assert decode_publish(*packet).payload == "1"
                    return
        assert connect_raw(CLIENT_IDS[client_index], index).receive_payloads_until("1") == ["1"]

    room, index = select_zone(swarm, ZONES[0]), list_indexes(swarm, ZONES[0])[0]
    clients = [connect_raw(client_id, index) for client_id in CLIENT_IDS]
    for client in clients:
        client.add_subscription("out/bed-0/level", 1)
    map_concurrently(wait_for_record, clients)
    for client in clients:
        client.close_socket()
    with cut_off_zones(swarm, ZONES[:1]):
        with pause_nodes(room.nodes[1:4]):
            clients = map_concurrently(lambda id: connect_raw(id, index), CLIENT_IDS)
            # The new filter must not replace the zone's copy of the earlier one.
            for client in clients:
                client.send_subscribe(["out/bed-0/rinse"], 1)
        room.emit_events("bed-0", ("level", 1))
        map_concurrently(receive_level, range(len(clients)))


def test_a_version_5_gateway_keeps_serving_the_cells_of_its_cut_off_zone(swarm, connect_device):
    def publish_reading(cell, number):
        return gateway.publish_message(f"cells/recorder/{cell}/record", number)

    room, office = (select_zone(swarm, zone) for zone in ZONES[:2])
    gateway = connect_device(list_indexes(swarm, ZONES[0])[0], max_inflight_count=1)
    assert not publish_reading("office", 0).is_failure
    # The first publish is submitted before its node notices the cut.
    with swarm.isolate_nodes(room.nodes):
        for number in range(1, 5):
            assert publish_reading("office", number).is_failure
            assert not publish_reading("bed-0", number).is_failure
        assert room.list_records("bed-0") == [1, 2, 3, 4]
    wait_until(lambda: not publish_reading("office", 5).is_failure)
    assert office.list_records("office") in [[0, 5], [0, 1, 5]]
    assert room.count_drops("office")["unavailable"] >= 4


@known_issue("publishes that wait for the heal fill the window of their client")
def test_known_issue_publishes_that_wait_for_the_heal_leave_room(swarm, connect_device):
    device = connect_device(
        list_indexes(swarm, ZONES[0])[0], protocol=mqtt.MQTTv311, max_inflight_count=1
    )
    with cut_off_zones(swarm, ZONES[:1]):
        device.client.publish("cells/recorder/office/record", 1, qos=1)
        local = device.client.publish("cells/recorder/bed-0/record", 2, qos=1)
        # A node gives up on a cell after 10 s.
        local.wait_for_publish(12)
        check_known_issue(local.is_published(), "the publish to the zone's own cell still waits")
