"""Publishes on a node with stale routes, and behind publishes that cannot run."""

import threading
import time

import pytest
from raw_client import PUBACK, encode_publish
from support import ONE_SHOT, wait_until


def test_runs_publishes_on_routes_that_their_node_has_missed(swarm, connect_raw):
    client = connect_raw("sensor", is_clean=True)
    swarm.call_method("recorder/second", "record", 0)
    with swarm.isolate_nodes(swarm.nodes[:1]):
        swarm.run_command("route add new --topic new --cell recorder/new --method record")
        swarm.run_command(
            "route add second --topic first/sensor/ph/state --cell recorder/second --method record"
        )
        for packet_id, topic in enumerate(["new", "first/sensor/ph/state"] * 2, start=1):
            client.send_publish(topic, packet_id, qos=1, packet_id=packet_id)
        time.sleep(1.5)
    assert sorted(client.receive_packet() for _ in range(4)) == [
        (PUBACK, bytes([0, packet_id])) for packet_id in range(1, 5)
    ]
    records = [swarm.list_records(name) for name in ["new", "first", "second"]]
    assert records == [[1, 3], [2, 4], [0, 2, 4]]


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
    acknowledged_count = 0
    while acknowledged_count < count and (packet := client.receive_packet()):
        acknowledged_count += 1
        assert packet == (PUBACK, acknowledged_count.to_bytes(2, "big"))
    assert (acknowledged_count == count) == is_held
    assert swarm.list_records(unavailable_name) == list(range(1, acknowledged_count + 1))


@pytest.mark.parametrize("count", [1100, 2500])
def test_runs_the_will_of_a_silent_client_whose_publishes_wait(swarm, connect_raw, outage, count):
    nodes, unavailable_name, healthy_name = outage
    client = connect_raw(
        "gateway", is_clean=True, keep_alive=2, will=(f"tele/{healthy_name}/LWT", "Offline")
    )
    swarm.kill_nodes(nodes)
    start_flood(client, unavailable_name, count, 1).join()
    while client.receive_packet():
        pass
    wait_until(lambda: swarm.list_records(healthy_name) == ["Offline"])
