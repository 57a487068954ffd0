"""Publishes on a node with stale routes, and behind publishes that cannot run."""

import contextlib
import itertools
import json
import os
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dev_cluster
import pytest
import support
from known_issues import check_known_issue, known_issue
from overload_retries import retry_overloaded_requests
from raw_client import PUBACK, PUBREC, RawClient, encode_connect, encode_publish
from support import ONE_SHOT, wait_until

__all__ = ["retry_overloaded_requests"]


@pytest.mark.parametrize("waits_for_disconnection", [False, True])
def test_runs_publishes_on_routes_that_their_node_has_missed(
    swarm, connect_raw, waits_for_disconnection
):
    topics = dict(enumerate(["new", "first/sensor/ph/state"] * 2, start=1))
    client = connect_raw("sensor", is_clean=True)
    swarm.call_method("recorder/second", "record", 0)
    with swarm.isolate_nodes(swarm.nodes[:1]):
        swarm.run_command("route add new --topic new --cell recorder/new --method record")
        swarm.run_command(
            "route add second --topic first/sensor/ph/state --cell recorder/second --method record"
        )
        for packet_id, topic in topics.items():
            client.send_publish(topic, packet_id, qos=1, packet_id=packet_id)
        time.sleep(1.5)
        if waits_for_disconnection:
            assert client.receive_packet() is None
    packets = list(filter(None, (client.receive_packet() for _ in topics)))
    resent_ids = [
        packet_id for packet_id in topics if (PUBACK, bytes([0, packet_id])) not in packets
    ]
    if resent_ids:
        # The node has detected its isolation, or the others have declared it down before the heal.
        reasons = ["swarm ended this connection", "reaches no majority"]
        log_path = swarm.directory / "node-1.log"
        wait_until(lambda: any(reason in log_path.read_text() for reason in reasons))
        wait_until(lambda: swarm.send_request("GET", "/readyz", node=swarm.nodes[0])[0] == 200)
        client = connect_raw("sensor", is_clean=True)
        for packet_id in resent_ids:
            client.send_publish(topics[packet_id], packet_id, 1, packet_id, is_duplicate=True)
        packets += filter(None, (client.receive_packet() for _ in resent_ids))
    assert sorted(packets) == [(PUBACK, bytes([0, packet_id])) for packet_id in topics]
    for name, expected in {"new": [1, 3], "first": [2, 4], "second": [0, 2, 4]}.items():
        # Each resend runs once, after a prefix of the originals.
        resent = [number for number in expected if number in resent_ids]
        records = swarm.list_records(name)
        assert records in [expected[:count] + resent for count in range(len(expected) + 1)]
        assert list(dict.fromkeys(records)) == expected


@pytest.fixture
def outage(swarm):
    """Three nodes, a cell that has no majority without them, and one that has."""
    nodes = swarm.nodes[2:5]
    unavailable_name = swarm.find_recorder(lambda replicas: all(node in replicas for node in nodes))
    healthy_name = swarm.find_recorder(lambda replicas: any(node not in replicas for node in nodes))
    return nodes, unavailable_name, healthy_name


def start_flood(client, name, count, payload_bytes):
    """Sends numbered QoS 1 publishes from a thread, because the node may stop reading."""
    topic = f"cells/recorder/{name}/record"
    packets = b"".join(
        encode_publish(topic, str(number).ljust(payload_bytes), 1, number)
        for number in range(1, count + 1)
    )
    thread = threading.Thread(target=client.send_bytes, args=[packets], daemon=True)
    thread.start()
    return thread


@pytest.mark.parametrize(("count", "is_held"), [(1100, True), (2500, False)])
def test_delivers_events_while_publishes_wait_for_another_cell(
    swarm, connect_raw, outage, count, is_held
):
    nodes, unavailable_name, healthy_name = outage
    client = connect_raw("gateway", is_clean=True)
    client.add_subscription(f"valve/{healthy_name}", 2)
    swarm.kill_nodes(nodes)
    flood = start_flood(client, unavailable_name, count, 500)
    swarm.emit_events(healthy_name, ("open", "DOSE", ONE_SHOT))
    flood.join()
    assert client.receive_payloads_until("DOSE") == ["DOSE"]
    swarm.emit_events(healthy_name, *[("open", number) for number in range(70)], ("close", "OFF"))
    client.receive_payloads_until("OFF")
    swarm.restart_nodes(nodes)
    # An acknowledgement may pass a publish that has waited, but the effects keep their order.
    packet_ids = set()
    while len(packet_ids) < count and (packet := client.receive_packet()):
        assert packet[0] == PUBACK
        packet_id = int.from_bytes(packet[1], "big")
        assert packet_id not in packet_ids
        packet_ids.add(packet_id)
    assert (len(packet_ids) == count) == is_held
    records = swarm.list_records(unavailable_name)
    assert records == list(range(1, len(records) + 1))
    assert packet_ids <= set(records)


@pytest.mark.parametrize("count", [1100, 2500])
def test_runs_the_will_of_a_silent_client_whose_publishes_wait(swarm, connect_raw, outage, count):
    nodes, unavailable_name, healthy_name = outage
    client = connect_raw(
        "gateway", is_clean=True, keep_alive=2, will=(f"tele/{healthy_name}/LWT", "Offline")
    )
    swarm.kill_nodes(nodes)
    start_flood(client, unavailable_name, count, 1).join()
    # The node sends PINGRESP unasked while it does not read.
    wait_until(lambda: client.receive_packet() is None)
    wait_until(lambda: swarm.list_records(healthy_name) == ["Offline"])


def test_holds_an_unrouted_publish_during_a_restore(swarm, connect_raw):
    client, state = connect_raw("sensor", is_clean=True), {"checksum": "00", "generation": 1}
    headers = {"Content-Type": "application/json"}
    assert swarm.send_request("PUT", "/v1/restore", json.dumps(state), headers)[0] == 200
    client.send_publish("restored", 7, qos=1)
    time.sleep(0.5)
    swarm.run_command("route add restored --topic restored --cell recorder/a --method record")
    assert swarm.send_request("DELETE", "/v1/restore")[0] == 200
    client.expect_acknowledgement(PUBACK)
    assert swarm.list_records("a") == [7]


@pytest.mark.parametrize(
    ("variable", "next_name"),
    [("CELLSWARM_PREVIOUS_BINARY", "a"), *(("CELLSWARM_0_5_0_BINARY", name) for name in "ab")],
)
def test_recognizes_a_qos_2_resend_by_a_receipt_of_an_older_release(
    start_swarm, monkeypatch, variable, next_name
):
    def publish_reading(is_duplicate):
        client = RawClient(swarm.get_port(0))
        client.open_session(swarm.token, "sensor")
        client.send_publish("dose", 7, qos=2, is_duplicate=is_duplicate)
        client.expect_acknowledgement(PUBREC)
        client.close_socket()

    for module in [dev_cluster, support]:
        monkeypatch.setattr(module, "BINARY", os.environ[variable])
    swarm = start_swarm()
    replace_route(swarm, "a")
    publish_reading(is_duplicate=False)
    swarm.kill_nodes(swarm.nodes)
    monkeypatch.undo()
    for node in swarm.nodes:
        node["command"][0] = str(dev_cluster.BINARY)
    swarm.restart_nodes(swarm.nodes)
    swarm.start_upgrade()
    path = "/v1/cells/recorder/a/list"
    wait_until(lambda: swarm.send_request("POST", path, node=swarm.nodes[0])[0] == 200)
    replace_route(swarm, next_name)
    publish_reading(is_duplicate=True)
    assert [swarm.list_records(name) for name in "ab"] == [[7], []]


def test_repeats_a_publish_while_the_outbox_of_its_cell_is_full(swarm, connect_raw):
    source = """
    export const readOnly = ["list"];
    export default {
      forward(cell, { name, count }) {
        for (let i = 0; i < count; i++) cell.send(`recorder/${name}`, "emit", []);
        cell.state.put("counts", [...(cell.state.get("counts") ?? []), count]);
      },
      list: (cell) => cell.state.get("counts") ?? [],
    };
    """
    swarm.deploy_source("forwarder", source)
    nodes = swarm.nodes[2:5]
    name = swarm.find_recorder(lambda replicas: all(node in replicas for node in nodes))
    for cell in (f"forwarder/{index}" for index in range(100)):
        swarm.call_method(cell, "forward", {"name": name, "count": 0})
        if any(node not in swarm.list_replicas(cell) for node in nodes):
            break
    client = connect_raw("panel", is_clean=True)
    swarm.kill_nodes(nodes)
    for _ in range(16):
        swarm.call_method(cell, "forward", {"name": name, "count": 64})
    for packet_id, count in [(1, 1), (2, 0)]:
        payload = json.dumps({"name": name, "count": count})
        client.send_publish(f"cells/{cell}/forward", payload, qos=1, packet_id=packet_id)
    time.sleep(1)
    swarm.restart_nodes(nodes)
    assert {client.receive_packet() for _ in range(2)} == {(PUBACK, b"\0\1"), (PUBACK, b"\0\2")}
    assert swarm.call_method(cell, "list") == [0, *[64] * 16, 1, 0]


@pytest.mark.parametrize("fault", ["pause", "isolation", "partition"])
def test_follows_a_route_that_was_replaced_while_its_node_was_unreachable(
    swarm, connect_raw, fault
):
    for name in ["old", "new"]:
        swarm.emit_events(name)
    swarm.run_command("route add dose --topic dose --cell recorder/old --method record")
    client = connect_raw("sensor", is_clean=True)
    nodes = swarm.nodes[: 2 if fault == "partition" else 1]
    with support.pause_nodes(nodes) if fault == "pause" else swarm.isolate_nodes(nodes):
        replace_route(swarm, "new")
        for packet_id, topic in enumerate(["dose", "new/sensor/ph/state", "dose"], start=1):
            client.send_publish(topic, packet_id, qos=1, packet_id=packet_id)
        if fault != "pause":
            client.exchange_ping()
    assert sorted(client.receive_packet() for _ in range(3)) == [
        (PUBACK, bytes([0, packet_id])) for packet_id in range(1, 4)
    ]
    assert [swarm.list_records(name) for name in ["old", "new"]] == [[], [1, 2, 3]]


def replace_route(swarm, name, route="dose"):
    swarm.run_command(f"route add {route} --topic dose --cell recorder/{name} --method record")


def has_catalog_majority(swarm):
    return swarm.send_request("GET", "/v1/types/recorder/deployments")[0] == 200


@contextlib.contextmanager
def isolate_cell(swarm, connect_raw):
    """Cuts off the cell of the route `dose` and a client, but not the catalog. Yields both."""
    for side in itertools.combinations(swarm.nodes[:-1], 3):
        name = swarm.find_recorder(lambda nodes, side=side: all(node in nodes for node in side))
        replace_route(swarm, name)
        client = connect_raw(name, swarm.nodes.index(side[0]), is_clean=True)
        with swarm.isolate_nodes(side):
            if has_catalog_majority(swarm):
                yield name, client
                return


def test_does_not_run_a_publish_of_a_missed_route_after_a_later_one(swarm, connect_raw):
    with isolate_cell(swarm, connect_raw) as (name, client):
        swarm.run_command(f"route add start --topic start --cell recorder/{name} --method record")
        client.send_publish("start", "ON", qos=1)
        client.send_publish("dose", "OFF", qos=1, packet_id=2)
        client.expect_acknowledgement(PUBACK, 2)
    client.expect_acknowledgement(PUBACK)
    assert swarm.list_records(name) == ["OFF"]
    wait_until(lambda: swarm.count_drops("start") == {"superseded": 1})


@contextlib.contextmanager
def pause_majority(swarm, includes_catalog):
    """Pauses three nodes. Yields a cell that has no majority without them, and one that has."""
    cells = {}

    def list_replicas(index):
        if index not in cells:
            swarm.emit_events(f"bed-{index}")
            cells[index] = swarm.list_replicas(f"recorder/bed-{index}")
        return cells[index]

    def find_cell(nodes, has_majority):
        for index in range(500):
            if any(node not in list_replicas(index) for node in nodes) == has_majority:
                return f"bed-{index}"

    for nodes in itertools.combinations(swarm.nodes[:-1], 3):
        names = find_cell(nodes, has_majority=False), find_cell(nodes, has_majority=True)
        with support.pause_nodes(nodes):
            if has_catalog_majority(swarm) != includes_catalog:
                yield names
                return


def wait_for_stall(client):
    """PUBACK 2 shows that the node has read the earlier publishes. Those stall after a second."""
    client.expect_acknowledgement(PUBACK, 2)
    time.sleep(1)


def test_runs_publishes_after_one_that_gains_a_route_while_it_waits(swarm, connect_raw):
    client = connect_raw("gateway", -1, is_clean=True)
    with pause_majority(swarm, includes_catalog=False) as (unavailable_name, healthy_name):
        topic = f"{unavailable_name}/sensor/ph/state"
        client.send_publish(topic, 7, qos=1)
        client.send_publish(f"stat/{healthy_name}/POWER", "ON", qos=1, packet_id=2)
        wait_for_stall(client)
        swarm.run_command(f"route add log --topic {topic} --cell recorder/log --method record")
        client.send_publish(f"stat/{healthy_name}/POWER", "OFF", qos=1, packet_id=3)
        client.expect_acknowledgement(PUBACK, 3)
    client.expect_acknowledgement(PUBACK)
    records = [swarm.list_records(name) for name in [healthy_name, unavailable_name, "log"]]
    assert records == [["ON", "OFF"], [7], [7]]


def fill_call_window(client, unavailable_name, healthy_name):
    """A stalled cell gets at most 64 calls, so the node does not submit the one after them."""
    for packet_id in range(100, 165):
        client.send_publish(f"cells/recorder/{unavailable_name}/emit", "[]", 1, packet_id)
    client.send_publish(f"cells/recorder/{healthy_name}/emit", "[]", qos=1, packet_id=2)
    wait_for_stall(client)


def connect_with_available_record(connect_raw, healthy_name):
    """Returns the ID and the connection of a client whose record has a majority."""
    for client_id in map(str, itertools.count()):
        client = connect_raw(client_id, -1)
        client.send_publish(f"cells/recorder/{healthy_name}/emit", "[]", qos=2, packet_id=9)
        if select.select([client.socket], [], [], 2)[0]:
            client.expect_acknowledgement(PUBREC, 9)
            return client_id, client


@pytest.fixture
def partial_publish(swarm, connect_raw):
    """A QoS 2 publish has run on the route `log`, but not on the route `dose`.

    Returns the client's next connection, and the cells of `dose` and `log`.
    """
    with pause_majority(swarm, includes_catalog=False) as (unavailable_name, healthy_name):
        replace_route(swarm, unavailable_name)
        replace_route(swarm, healthy_name, "log")
        client_id, client = connect_with_available_record(connect_raw, healthy_name)
        fill_call_window(client, unavailable_name, healthy_name)
        client.send_publish("dose", 7, qos=2)
        wait_until(lambda: swarm.list_records(healthy_name))
        return connect_raw(client_id, -1), unavailable_name, healthy_name


def resend_publish(client):
    client.send_publish("dose", 7, qos=2, is_duplicate=True)
    client.expect_acknowledgement(PUBREC)


def test_runs_a_qos_2_resend_on_the_replaced_route_of_its_original(swarm, partial_publish):
    client, dose_name, log_name = partial_publish
    replace_route(swarm, "new")
    resend_publish(client)
    assert [swarm.list_records(name) for name in [dose_name, "new", log_name]] == [[7], [], [7]]


def test_runs_a_qos_2_resend_on_a_changed_route_beside_a_removed_one(swarm, partial_publish):
    client, dose_name, log_name = partial_publish
    for route in ["dose", "log"]:
        swarm.run_command("route remove", route)
    swarm.run_command(f"route add new --topic dose --cell recorder/{dose_name} --method echo")
    resend_publish(client)
    assert [swarm.list_records(name) for name in [dose_name, log_name]] == [[7], [7]]


def test_completes_a_qos_2_resend_whose_routes_have_all_changed(swarm, partial_publish):
    client, dose_name, log_name = partial_publish
    for route, name in [("dose", "first"), ("log", "second")]:
        swarm.run_command("route remove", route)
        replace_route(swarm, name, name)
    resend_publish(client)
    names = [dose_name, log_name, "first", "second"]
    assert [swarm.list_records(name) for name in names] == [[7], [7], [], []]


def test_completes_a_qos_2_resend_whose_routes_were_removed(swarm, partial_publish):
    client, dose_name, log_name = partial_publish
    for route in ["dose", "log"]:
        swarm.run_command("route remove", route)
    resend_publish(client)
    assert [swarm.list_records(name) for name in [dose_name, log_name]] == [[7], [7]]


def test_runs_a_qos_2_resend_once_on_a_route_that_it_has_gained(swarm, connect_raw):
    for route, name in [("dose", "a"), ("log", "b"), ("log", "c")]:
        replace_route(swarm, name, route)
        resend_publish(connect_raw("sensor", -1))
    assert [swarm.list_records(name) for name in "abc"] == [[7], [7], []]


def test_runs_a_qos_2_resend_that_precedes_its_record_on_the_route_of_its_original(
    swarm, connect_raw
):
    client_ids = [f"sensor-{index}" for index in range(16)]
    replace_route(swarm, "a")
    for client_id in client_ids:
        resend_publish(connect_raw(client_id, -1))
    replace_route(swarm, "b")
    # Some of the records have no majority without these nodes.
    with support.pause_nodes(swarm.nodes[2:5]):
        with ThreadPoolExecutor(len(client_ids)) as executor:
            clients = list(executor.map(lambda client_id: connect_raw(client_id, -1), client_ids))
        for client in clients:
            client.send_publish("dose", 7, qos=2, is_duplicate=True)
            client.send_publish("dose", 8, qos=2, packet_id=2)
    for client in clients:
        assert sorted(client.receive_packet() for _ in range(2)) == [
            (PUBREC, bytes([0, packet_id])) for packet_id in [1, 2]
        ]
    assert [swarm.list_records(name) for name in "ab"] == [[7] * 16, [8] * 16]


def test_runs_a_qos_2_resend_on_a_route_that_has_changed_back(swarm, connect_raw):
    with pause_majority(swarm, includes_catalog=False) as (unavailable_name, healthy_name):
        client_id, client = connect_with_available_record(connect_raw, healthy_name)
        fill_call_window(client, unavailable_name, healthy_name)
        # The second connection ends while the call of the original route waits for the cell.
        for index, name in enumerate([unavailable_name, "new"]):
            replace_route(swarm, name)
            client.send_publish("dose", 7, qos=2, is_duplicate=index > 0)
            client.send_publish(f"cells/recorder/{healthy_name}/emit", "[]", 2, 10 + index)
            client.expect_acknowledgement(PUBREC, 10 + index)
            previous_client, client = client, connect_raw(client_id, -1)
            assert previous_client.receive_packet() is None
    assert swarm.list_records(unavailable_name) == []
    for name in [unavailable_name, unavailable_name, "new", unavailable_name]:
        replace_route(swarm, name)
        resend_publish(connect_raw(client_id, -1))
        assert [swarm.list_records(cell) for cell in [unavailable_name, "new"]] == [[7], []]


def test_runs_publishes_after_an_unknown_method_while_the_catalog_is_unavailable(
    swarm, connect_raw
):
    client = connect_raw("gateway", -1, is_clean=True)
    with pause_majority(swarm, includes_catalog=True) as (_, name):
        client.send_publish(f"cells/recorder/{name}/missing", 7, qos=1)
        client.send_publish(f"stat/{name}/POWER", "OFF", qos=1, packet_id=2)
        client.expect_acknowledgement(PUBACK, 2)
    client.expect_acknowledgement(PUBACK)
    assert swarm.list_records(name) == ["OFF"]
    assert swarm.count_drops("missing") == {"unknown_method": 1}


def test_runs_a_will_in_each_cell_that_is_available(swarm, connect_raw):
    client = connect_raw("sensor", -1, is_clean=True, will=("offline", "7"))
    with pause_majority(swarm, includes_catalog=False) as names:
        for route, name in zip("ab", names, strict=True):
            options = f"--topic offline --cell recorder/{name} --method record"
            swarm.run_command(f"route add {route} {options}")
        client.close_socket()
        wait_until(lambda: swarm.list_records(names[1]))
    wait_until(lambda: swarm.list_records(names[0]))
    assert [swarm.list_records(name) for name in names] == [[7], [7]]


@pytest.mark.parametrize("evicts_session", [False, True])
def test_runs_a_will_once_in_a_cell_that_has_evicted_its_connection(
    swarm, connect_raw, outage, evicts_session
):
    def add_connection(_):
        client = RawClient(swarm.get_port(-1))
        client.open_session(swarm.token, "", is_clean=True)
        client.send_publish(f"cells/recorder/{healthy_name}/emit", "[]", qos=1)
        client.expect_acknowledgement(PUBACK)
        client.close_socket()

    def add_sessions(index):
        """Returns the number of new senders: one for each route, if the record has a majority."""
        client = connect_raw(f"device-{index}", -1)
        client.send_publish("many", "[]", qos=2)
        return route_count * len(select.select([client.socket], [], [], 3)[0])

    nodes, unavailable_name, healthy_name = outage
    replace_route(swarm, unavailable_name)
    replace_route(swarm, healthy_name, "log")
    route_count = 128 if evicts_session else 0
    for index in range(route_count):
        options = f"--topic many --cell recorder/{healthy_name} --method emit"
        swarm.run_command(f"route add many-{index} {options}")
    # Two sevenths of their records lose their majority, and so get no disconnection time.
    clients = [
        connect_raw(f"sensor-{index}", -1, is_clean=True, will=("dose", "7")) for index in range(12)
    ]
    expected = [7] * len(clients)
    swarm.kill_nodes(nodes)
    for client in clients:
        client.close_socket()
    wait_until(lambda: swarm.list_records(healthy_name) == expected)
    # A cell evicts a connection or a session after 8,192 later ones.
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(add_connection, range(8192)))
        sender_count, indexes = 0, itertools.count()
        while evicts_session and sender_count <= 8192:
            sender_count += sum(executor.map(add_sessions, itertools.islice(indexes, 32)))
    swarm.kill_nodes(swarm.nodes)
    swarm.restart_nodes(swarm.nodes)
    path = f"/v1/cells/recorder/{unavailable_name}/list"
    wait_until(lambda: swarm.send_request("POST", path) == (200, expected))
    assert swarm.list_records(healthy_name) == expected


@known_issue("the side of a partition that has missed a route still calls its own cells")
def test_known_issue_follows_a_route_that_was_replaced_during_a_partition(swarm, connect_raw):
    with isolate_cell(swarm, connect_raw) as (name, client):
        replace_route(swarm, "new")
        client.send_publish("dose", 7, qos=1)
        client.expect_acknowledgement(PUBACK)
    records = [swarm.list_records(name), swarm.list_records("new")]
    assert records in ([[7], []], [[], [7]])
    check_known_issue(records == [[], [7]], "the publish has called the previous cell")


@known_issue("the side of a partition that has missed a revocation still accepts the token")
def test_known_issue_refuses_a_token_that_was_revoked_during_a_partition(start_swarm):
    swarm = start_swarm()
    token = swarm.run_command("token create sensor --scope call")
    with swarm.isolate_nodes(swarm.nodes[:2]):
        swarm.run_command("token revoke", token["id"])
        client = RawClient(swarm.get_port(0))
        client.send_bytes(encode_connect(token["token"], "sensor", is_clean=True))
        _, (_, return_code) = client.receive_packet()
        client.close_socket()
    check_known_issue(return_code != 0, "CONNACK accepts the revoked token")


@known_issue("unrouted publishes fill a client's window while the catalog has no majority")
def test_known_issue_unrouted_publishes_leave_room_in_the_window(swarm, connect_device):
    device = connect_device(-1, max_inflight_count=20)
    with pause_majority(swarm, includes_catalog=True) as (_, name):
        for topic in [*["unrouted"] * 20, f"stat/{name}/POWER"]:
            device.client.publish(topic, "OFF", qos=1)
        deadline = time.monotonic() + 3
        wait_until(lambda: swarm.list_records(name) or time.monotonic() > deadline)
        records = swarm.list_records(name)
    wait_until(lambda: swarm.list_records(name) == ["OFF"])
    check_known_issue(records == ["OFF"], "the routed publish has waited for the catalog")
